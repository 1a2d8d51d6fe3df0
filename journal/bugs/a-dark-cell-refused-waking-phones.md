# With one cell dark, waking phones' lookups were refused

Case record/02, class 2, found by the tester who recorded clients' requests, a model. About a fifth of lookups by phones with no connection failed while one cell of two replicas was silent.

An attempt that opens a connection is not hedged for 500 ms, and a lookup had 750 ms in all. So a waking phone could try two addresses, and the second only if its handshake took under 250 ms. It took them in the list's order, where a cell's replicas are side by side.

Each step through the list now crosses half of it, so two tries in a row are in different cells. A try that follows a silent handshake also gets the whole 750 ms, twice at most. Any two addresses may then be dark.

We did not shorten the 500 ms. It is what keeps a burst of handshakes from feeding itself.

`TestAWakingPhoneGetsRoundServersThatAreDark` shows it. The price is that a waking phone takes 1.75 s, not 0.75 s, to give up a log that is dark altogether. Phones with 0.4.0 keep the old behaviour.
