# Edges misjudged their servers

**Found** by the edges' tester, a model. Monitoring stayed at a cut-off server (edge/01). One server that lacked a token key locked its owners out (edge/09). A silent cell made a working edge fail `/readyz` (edge/07).

**Cause.** The edge took any answer to a batch for a success, and one server's 401 for the cluster's. Only its poll counted towards readiness, and that asked neighbours one after another, for two seconds each.

**Fix.** An item that is `unavailable`, or a batch that is mostly `behind`, counts against the server, and another is asked. If that does no better, the phone gets the items' refusals as before. A refused token goes to up to three servers, and counts against none, since any expiring token could then mark them all. Answers to phones keep the edge ready, and the poll strides through the servers.

**Test.** The four tests in `internal/relay/judge_test.go` failed without the fix. The three cases pass.

**Cost.** Not measured. The edge undoes the compact encoding of each batch's answer, which takes one more copy. A refused token can cost three calls.

**A wrong guess.** The first fix read only plain answers. Its test passed and edge/01 still failed, because phones ask for the short form. The test's servers now use that form.
