# A near stand-in that could not borrow held lookups that distant holders would have answered

**Found by** a tester, a model, in [the fix of an earlier bug](a-distant-holder-before-a-near-stand-in.md) (4b745e6f).

**How it showed.** Two regions of three lookup servers were 70 ms apart, and two servers died in the edge's region.

| Then | With 4b745e6f | Now, in one run |
| --- | --- | --- |
| The survivor is cut from the voters. | 179, 102 and 102 lookups were missed, within 1.4 s. | 0 of 1,989. An edge without the fix, beside it, missed 99. |
| The region's voter dies, at 6,000 lookups a second. | p90 was 292 ms while that lasted, against 86 ms before 4b745e6f. | p90 is 85 ms, p99 131 ms, and none is missed. |

**Cause.** The edge put the survivor first, whatever its loans took. A lookup is hedged only while its server is silent, and the survivor went on answering
for its own labels. It waits 1.5 s for a loan, so its refusal came after the phone had gone. The earlier fix's test had only a stand-in that refuses at once.

**Fix.** The edge cancels a call to a near stand-in after 50 ms, and routes the lookup afresh. It then asks distant holders first for a second.
An edge with no region, or with no absent server, does none of this.

**Cost.** While loans are slow, about a twentieth of a busy edge's stand-in lookups wait 50 ms more, and at a nearly idle edge all do.
One late answer sends that edge's stand-in lookups abroad for a second, even if another near server is well. That is where they went before 4b745e6f.

**Options that we rejected on reading,** and did not build:

- Bounding the wait for a loan at the server, as the tester proposed. That changes clusters without regions, where there may be no holder to turn to.
- Turning a short timeout into a `not held` refusal. That counts as an answer, so a dead server would never seem silent. As a plain failure, it would cost the survivor its own labels.
- A wait of 100 ms. Loans from 70 ms away would pass until their queue grew, and the edge would swing between the two routes.

**Test.** Without the fix, `TestALookupDoesNotWaitForANearStandInsSlowLoan` has a p95 of 271 ms and of 1.5 s. With it, that is 70 ms at most.

**The same mistake elsewhere, still open.** A flooded label's stretch also waits for its loans. We gave one label 70% of the lookups, killed three of five near servers and cut the other two
from the voters. The edge missed 640 and 94 of about 4,500 lookups, and one from before 4b745e6f missed 424 and 146. In two like runs an edge of 0.7.0, which spreads no flood
over lookup servers, missed none. With two of ten servers cut off in a single region, no edge missed any.

We did not give the stretch the same 50 ms. A flood's servers are late chiefly from load, and the edge would then repeat their lookups at the few holders, with no budget.
`TestAFloodedLabelDoesNotWaitForItsStretchsSlowLoans` is expected to fail. A repair might move the stretch abroad while near loans are late.
