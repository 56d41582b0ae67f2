# The signing reservation under real power cuts

## Question for real hosts

A replica sends batches, proposals and prepares [before their sync](signing-reservation.md). On one machine, a power loss is the testbed's own model
of which writes survive. Does a real kernel and file system, whose unsynced writes are dropped, leave a state in which a start loses a receipt,
signs twice, or needs an operator? Four hosts are the fewest on which one cut is `f` members.
