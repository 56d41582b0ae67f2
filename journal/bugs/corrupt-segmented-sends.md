# A member whose segmented sends were corrupted did not vote

Found by a model developer, and shown with the test relay. Handshakes and keep-alives are single packets, so its links started.

**Cause.** Segmentation ended only if the kernel refused it. A device with a faulty checksum offload reports nothing.

**Fix.** A link compares the bytes that its peer has received with those that it sent singly. While no segmented send is proved to have arrived,
one packet per check leaves singly, so that the peer counts the missing ones. After four checks with both arrivals and losses, all packets of the link leave singly.

**Cost.** Each new link on such a path loses about 1.5 s of datagrams. A hostile peer can fake the evidence, which costs a system call per packet to it.

**Tests.** `slices_and_stream_data_arrive_on_a_path_that_corrupts_segmented_sends` and `votes_arrive_on_a_path_that_corrupts_segmented_sends`.
As an expected failure the latter could never have passed, since duplicated frames are delivered on `Channel::Datagram`. It reads that channel now, and fails without the fix.
