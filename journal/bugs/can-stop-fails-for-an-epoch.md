# `--can-stop` went from yes to no in the second epoch after an exit

**Found by** an independent test of the operator's tools at e29bc12. 48128eb has it too.

**Cause.** Peers serve a few blocks of that epoch. Once those were 10 s old, the node required a committee newer than its own state, although that state showed the exit.

**Fix.** A state that shows the exit suffices while the directory's newest epoch lasts.

**Test.** `TestValidatorStaysRetiredWhileItsTipAgesInTheCurrentEpoch`.
The finder's script fails at e29bc12 and passes now.
