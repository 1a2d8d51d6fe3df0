# One decision for P3

## The problem

A review of the code, by a model, found promise P3 in eight files of `follow` and `read`, and in the router's batches. There were four grounds for an answer, and no
function that listed them. Four atomic booleans held the state of the link to the leader. A batch had a procedure of its own: it answered every query, noted the first refusal for
want of the leader in a shared pointer, asked the stand-ins, and answered again. And a server that had confirmed a lease told the next server so by overwriting the phone's time in the nonce.
None of this could be tested without a simulated cluster.

## The design

Package `replica/lease` has the rule, `Decide(Snapshot, Lookup) Verdict`, and a `Keeper` that renews leases and asks the shared questions. The keeper's state is one immutable value, with
an enum for the link. `read/fresh.go` takes the steps, in the same way for one query and for a batch. The router calls `Pin` before it passes a question on, and `Check` before it answers its share of a batch.

What should travel between servers?

| Option | For | Against |
| --- | --- | --- |
| The verdict, as the least size at which to look for a tombstone | The holder needs no lease. | A holder that is cut off would serve stale values for ever. And the first server does not hold the label, so it would ask the leader about labels that have long had tombstones, which must be answered with no leader. |
| A flag, "confirmed" | Smallest | It says nothing for a batch of which the fence has passed one label. |
| **The evidence: the fence, and the size that is due** | The holder runs the same `Decide`. | Three more fields. |

We chose the evidence. Our first draft sent only the fence. But asking for the fence also tells a thawed server how far behind it is, and a holder that no longer asks would not learn that. So the due size travels too.

## The argument

The rule is unchanged. `Decide` answers on the same four grounds: the head shows that the label has left; a lease covers it by three clocks; a lease covers it by two, and a fence heard after the
request arrived is not past it; or a read index heard after the request arrived is short of it, or names a head that does not show it gone. The stand-ins' two words are now expressed as a read index at the head which they
prove to be the latest. The differences are these.

- A holder used to compare the first server's clock with its own lease. It now uses that server's fence, which was heard after the request reached the directory, so one use of a clock has gone.
- If the stand-ins' head shows a tombstone, the lookup is answered with that head. It used to wait for the leader. A tombstone is always a right answer.
- A batch asks the stand-ins while the leader still has time, as a single lookup does, and not afterwards.

Our first version judged the lease again after the fence came, and we called that harmless. In a move some lease ends every half second, so with no leader it refused a phone that sends no time where it answered
another. `TestWithNoLeaderInAMoveAnOldClientIsRefusedOnlyWhatANewOneIs` showed that. A lookup now remembers that a lease covered it when it asked, as it did before.

In a roll, a server of 0.5.0 passes over the new field and asks for the fence itself, which costs a round trip for phones that send no time. Its rewritten nonce is read as a phone's time, as it was.

## Tests and cost

`TestDecide` has each ground, with both sides of each boundary. The simulation's tests of leases pass unchanged, and the two planted bugs that patched the old files now patch `decide.go`.
The common lookup reads the clocks once where it read the uptime twice. We did not measure that.
