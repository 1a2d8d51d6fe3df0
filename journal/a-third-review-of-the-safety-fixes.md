# A third review of the safety fixes

This checks the repairs from [the review of the horizon](reviewing-the-horizon.md) and from [the second review](a-second-review-of-the-safety-fixes.md), and two refactorings.
It found no loss and no wrong answer, and changed no code.

## Replaced voters

A throwaway test cut off a random set of a moving log's servers, one after another. It replaced three in four while the old process ran on, and restarted sequencers in between.
It had one, three or five cells, some with two replicas. It then asked every cut-off server for every moved label, each second for a lease.

| Check | Result |
| --- | --- |
| That test, on 313 seeds | No moved value was given. Labels moved meanwhile in over half. In 6, the test could not read the move's progress during the cut. |
| The same, and then the old processes are killed and the network heals, on 60 seeds that include those 6 | Every move finished. |
| `TestSeeds`, `TestFrozenSeeds` and `TestThawedSeeds`, on 295 seeds from 77000000 | All passed. |
| Without `admitLessee`, the check of a word's serial number, or the wait for a doubtful majority | One of the new tests fails for each. |

We had two wrong guesses. `admitLessee` looks only at a request's first lessee, so a superseded voter might have got a lease through a relay. But only a cell with an upstream uses one, and such a cell has no vote.
A new leader might have lacked the replacement in its roster. But the roster travels with Raft's messages, so it arrives no later than the `ChangeVoters` that depends on it.

## The others

- **The wait for an abandoned log.** By reading, each refusal names `--is-off`, which needs no witness and no date, and the manual says so. An empty list of witnesses is never recorded as a former one.
  That would matter if a log could lose all its witnesses and get the same ones back, but `init` refuses a change that keeps no majority.
- **A value after a recovered log's seal.** The new branch raises only a caveat. The search raised no alarm in 5,502 honest traces from seed 77100000, and missed no lie in 13,589 traces from 77000000.
- **The record of erasures in its own package.** On real processes, this code read two erasures of 0.6.1 from the folder, and then from the nodes with the folder's record removed, and found each by its label.
  With the folder's record removed again, 0.6.1 read one that this code had made. After a restart of the whole cluster on this code, an erasure and a repeat completed.
- **One check of the operator's folder.** We compared each command's rule before and after, with and without `--nodes-down`, and they are the same.

## Not tried

We only read the erasure that waits for a whole record, the note of an unsent first `Update`, the withdrawal of a borrowed vote, the sealed log's lease and the drill's spare disks.
We replaced no voter and ran no recovery on real processes.
