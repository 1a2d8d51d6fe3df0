# Two pipelines of forged tokens crowded out a third

K31, class 3. The model that wrote [the guests' account](../the-usual-rate-goes-first.md#forged-tokens) noted it.

**How it showed.** Three pipelines were opened with one token. Two passed on forged tokens, and the third's valid new token was refused for lack of memory.
It showed for monitoring, whose pool is the smallest. Two pipelines were too few to shut out searches or updates.

**Cause.** Until it is verified, a token counts as a guest of the one that opened its pipeline. All such pipelines shared one account for guests.

**Fix.** A pipeline whose last verified token was not valid charges its guests to a second account. One valid token takes it back, so an expired token costs an honest pipeline little.
An account for each pipeline would let one token take any amount of memory by opening many.

**Test.** `TestPipelinesOfForgeriesShutOutNoOtherThatTheSameTokenOpened` fails without the fix.

**Cost, and what is left.** One token's guests can now hold three quarters of a pool, where they could hold half.
A pipeline's first 60 forgeries at most are read before any is verified, and those count in the first account until they pass the gate.
Our first two drafts of the test still failed for that reason, since they gave the server only 2 and 16 MiB for requests, and never let the gate run. It has 32 MiB.
