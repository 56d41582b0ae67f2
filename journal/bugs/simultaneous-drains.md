# Simultaneous drains all failed and stayed in effect

Known from the documents, and shown by a model tester of the operator's tools: after `drain` on every host, the group saved nothing.

**Cause and fix.** Each drain correctly refused to count the others, and none ended. A command now undoes the drain that it began if it
fails, and also while it lacks votes and a lower id drains. It then drains again from a new height, so the exclusion argument still holds.

**Test.** `one_of_simultaneous_drains_succeeds_and_the_others_end`.
