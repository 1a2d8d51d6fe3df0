# Setting an issuer froze every edge

**Found** by the edges' tester, a model: edge/05. After `issuer` or `audience` changed, servers refused the edges' tokens. The edges stayed ready, and later refused phones whose tokens had a new key.

**Cause.** An edge's token lasts a year, and was held to two settings that describe the account service.

**Fix.** A token with the scope `edge`, without `owner`, and signed by the cluster's own key is held to neither. That key is drawn for one deployment, so the two claims told nothing more. An edge's token from the account service is checked as before.

**Test.** `TestAnEdgeFollowsAChangeOfIssuerAndAudience` failed without the fix, and the case passes. `TestOnlyAnEdgesTokenFromTheClustersKeyOutlastsItsIssuer` bounds the exemption.

**Cost.** Such a token's signature is checked twice at its first use. Changing the audience no longer revokes it: rotating the token key does.
