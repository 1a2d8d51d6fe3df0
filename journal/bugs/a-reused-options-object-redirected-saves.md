# A reused options object redirected a client's saves

Case satchels/03, class 1 in effect, but only for an app that changes the object. Found by the tester of satchels, a model.

**How it showed.** A JavaScript app with two accounts set `options.storage` and called `open` again. The first client then saved into the second's storage with no error, owned nothing after a restart, and missed a forged key.
And an `onProgress` that was no function ended Node, with an error that no `catch` could reach.

**Cause.** The client read `storage`, `tokens` and `fetch` from the object at each use, and the bundle and pins after a wait. `monitor` did not check that type.

**Fix.** `open` reads every option before it first waits, as Go's `New` copies them. A wrong `onProgress` is a `TypeError`.

**Tests.** The chapters `reusedOptions` and `mistakes` of `sdk/js/test/story.js`.

**Cost.** An app can no longer swap `tokens` on an open client, which the manual never offered.
