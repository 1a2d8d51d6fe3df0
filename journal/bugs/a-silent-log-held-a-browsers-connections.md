# A silent log held all of a browser's connections

**Found** by a tester, a model: apps/10. Behind the shipped nginx file, lookups of unmoved labels failed while the new log was silent.

**Cause.** Both logs share an origin, and over HTTP/1.1 a browser opens six connections to it.

**Fix.** The file speaks HTTP/2, and the manual requires that of any balancer. We did not build a bound in the client: aborting old requests would starve a slow link, and refusing new ones would delay a recovery by 20 s.

**Test:** `TestBehindNginxWithURLsThatChange` requires real nginx to agree on HTTP/2, and fails with the fix taken out. Only the case drives a browser through nginx.

**Cost.** nginx needs its HTTP/2 module.
