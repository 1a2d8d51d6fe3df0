# An interrupted rotation looked finished, and old secrets undid a finished one

Case operator/05, class 1, found by the operator tester, a model. The tools tester, a model, found the second half (tools/01, class 1) while we were mending the first.

## How it showed

`rotate authority drop` was killed after its first write. The repeat said that the next step was `add`, as it does after a finished `drop`, and every node went on trusting the leaked authority.

In the other, `secrets/` came back from offline storage as it had been before a rotation. `init` wrote a new revision with the dropped keys, and every node took it up.

## The cause

The secrets and the manifest are two files, and nothing checked that they were of the same revision. Either could be ahead.

## The fix

The secrets now hold the manifest that they were saved for, and the name of the rotation if it was one. That one write is the commit. If the secrets are ahead of the operator's manifest, which is
written last, the run was cut short. Then the same command writes the remaining bundles, another rotation is refused, and so is every command with a lasting effect, if it can see the secrets.
`init` builds on the interrupted revision. A different change gets the next number, because nodes may have taken up the first. A first `init` that was cut short can now be repeated at any point.

If the secrets are not ahead, their authorities and token keys must be exactly those that the manifest trusts. The numbers cannot show this, since `notice trust` makes a revision without the secrets.

## Tests and cost

`TestAnInterruptedRotationIsFinishedByItsRepeat` and `TestAnInterruptedInitIsFinished` fail the command at each file that it changes. `TestAnotherChangeAfterAnInterruptedOneHasItsOwnNumber`
and `TestSecretsFromBeforeARotationDoNotUndoIt` cover the rest.

The earlier test of an interrupted `init` had never interrupted anything. It put an empty folder where a file was to be made, the disk layer removes whatever has that name, and the test passed over each run
that succeeded. We noticed only because a new test expected the failure. The obstacle is no longer empty, and a run that succeeds fails the test.

`secrets.json` grows by the size of the manifest.
