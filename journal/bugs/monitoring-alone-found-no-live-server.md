# An edge that carried only monitoring found no live server

Class 3. **Found** by reading.

**Cause.** Monitoring has two attempts, and relied on lookups to find out which servers were dead. With no lookups, it spent both on a label's dead holders.

**Fix.** Any failed call makes its server [absent](../one-hop.md) for every class, and so does a failed request for routes.

**Test.** `TestMonitoringAloneFindsThatALabelsFirstServersAreDead`.
