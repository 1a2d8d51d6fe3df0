# Two floods that no order of work can mend

Both tests stay as they are, expected to fail, and both stay among the known issues.

## A burst that must be read

`TestASteadyEdgeServerKeepsItsLookupsWhileABurstIsRefused` reads each request on one processor, in order of arrival, before the scheduler hears of it. Reading costs a quarter of a lookup.
For one second the burst's reading needs 8 × 0.7 × 0.25 = 1.4 processors, and the steady edge's 0.175 more.

Suppose that lookups themselves were free. A steady request that arrives at 0.635 s has been read at 1.575 × 0.635 = 1 s. Its answer then joins the processor's queue, which ends at 1.575 s.
So it takes 0.94 s, and the test allows 0.75. Only holding the reading back would help. A pipeline does that, since it has one reader, and its twin test passes. Over HTTP a request names its token only once it has been read.

## A crowd of new phones

In `TestTheUsualHandshakesGoOnBesideACrowdOfNewPhones` the bystanders and the crowd call the same function with the same arguments. Together they need 3.1 servers, so whatever is chosen, about 68% of each are refused.

A real server knows two more things. It already gives a busy network a queue of its own. It could also prefer a handshake that resumes a session, which we did not build:
a crowd that a notification wakes holds tickets too, and the listener must refuse most of a crowd before it reads anything. Edges in front are the remedy.
