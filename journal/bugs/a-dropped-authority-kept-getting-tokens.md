# A dropped authority kept getting tokens

**Found** by a tester, a model: outside/02. A proxy with a leaked certificate got fresh tokens after the phone had read that its authority was dropped.

**Cause.** crypto/tls applies none of a root's constraints to a resumed session, and nothing checked open connections again.

**Fix.** The transport verifies the chain of each resumed session. When the authorities change, it gives up every connection and session.

**Test:** `TestADroppedAuthoritysServerGetsNoFurtherRequest`, which fails on 0.6.0.

**Cost.** One check of a chain for each resumed session, and one full handshake after a rotation. Neither was measured.

**The first fix was partial.** A reviewer, a model, showed that it reached only the bundle's own transport. The client now tells whichever it has, and pipelines heed that too.
