# A phone's anonymous request said that it had seen a seal

Class 1, in 0.4.0 too. Found by a model that read [the proofs of what no client can tell](what-no-client-can-tell.md), while asking what a phone sends to a log after its seal.

**How it showed.** A log forks one phone off, forges a key there, and seals that branch into a successor of its own. The phone meets the seal in a lookup. Its next `Monitor` succeeded and called the old log compared and closed,
and so did the owner's on the public branch. The log needed to know nobody's address.

**Cause.** A phone that knew of a seal asked for `head`, and every other for `distinguished`. That had been [chosen to save work](../forks-by-default.md) in a wave. So the log could show the sealed branch to the first request and
the running one to the second. The manual's claim, that the request is the same from every phone, was false. A web page that sent `/v1/distinguished` through a relay, as the SDK's notes advise, also sent this one directly.

**Fix.** There is one request, `distinguished`, and `fork.Request` takes no argument.

**Argument.** The defence is that a log must choose a branch without knowing who asks, so nothing in the request may depend on the phone's state. The answer holds the head that `head` gave, and some earlier roots too, so every check that
was made still is. A phone that wakes has always sent this request to a sealed log, since it has yet to learn of the seal, so servers of every release answer it. `head` for all would be cheaper, but phones of 0.4.0 on a running log do not send that,
and it gives less evidence. A kept answer to `head` is still read after an upgrade.

**What the search lacked.** Its operator either knew whose anonymous request it had, or showed all of them the main branch. It now also sorts them by what they ask. Seed 4,400,015 then showed the lie, among the first 116 traces,
and the old request is the planted bug `comparison-tells-of-the-seal`.

**Test.** `TestAnAnonymousRequestDoesNotSayThatItsPhoneHasSeenASeal`.

**Cost.** When the two were compared, a returning phone cost the servers 4.62 ms against 4.33, and 88.6 kB against 84.9. That was before lookup servers answered monitoring, and was not measured again.
