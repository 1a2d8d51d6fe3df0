# One client, wrapped twice

## The problem

No app could link the client. `gobind` skipped all of it, for its contexts, unsigned numbers and slices of structs. The
WebAssembly build had no wrapper, and a program that only opened a client and called it was 13.7 MB, or 3.56 MB with gzip. We
wanted under 2 MB, and no second verifier: each rule that the search for dishonest logs has tested would have needed testing again.

## Getting under 2 MB

| Step | With gzip -9 | Kept |
| --- | --- | --- |
| `client.Open` as it was | 3.56 MB | |
| No `net/http`, `crypto/tls` or `crypto/x509` | 2.25 MB | yes |
| No `regexp`, which one package-level variable had pulled in | 2.14 MB | yes |
| The real wrapper in place of that test program | 2.19 MB | |
| No inlining | 1.97 MB | |
| Inlining for the curves' field arithmetic alone | 1.98 MB | yes |
| `wasm-opt -O1`, or `-Oz` | 0.01 MB less, or nothing, for 21 s and 45 s of building | no |
| Go's older garbage collector | 0.01 MB less | no: the switch is temporary |
| No ECDSA signing, which the table of suites had pulled in | 1.93 MB | yes |
| One data segment in place of 100,000 | 1.78 MB | yes |
| One copy of P-256's table, later, when the client had grown to 1.99 MB | 0.09 MB less | yes |

The client has grown since these were measured, and [the manual](../sdk/README.md#size-and-speed) has today's size.

We expected `net/http` to be the whole story, and it was two thirds of it. We expected `wasm-opt` to finish the job. It made the
file 8% shorter and the download no smaller.

Turning inlining off everywhere made a sync of 500 labels on P-256 take 3.8 s in place of 0.86 s. Our first list of exceptions
missed the package that mattered, and gained nothing. With `nistec/internal/fiat` on it, the sync took 1.0 s, for 2 KB more.
These are single runs in Node 20 on a busy machine.

The last step was the surprise. Go's linker leaves runs of zeros out of the data, at the price of a header for each piece, and
those headers are close to random. The zeros cost gzip nothing. Undoing it makes the file 1 MB longer and the download 150 KB shorter.
It is 50 lines that rewrite one section, and they stop the build if a segment has a form that they do not know.

The standard library and `filippo.io/nistec` each hold the same 88 KB of multiples of the generator, too far apart for gzip. The module now ships one, and copies it as it starts.
We compared the two modules' whole memories after instantiation, and they are equal.

The tarball later grew back to 1,992,602 bytes. `crypto/ecdsa` chooses its curve at run time, so the linker keeps P-224, P-384 and
P-521, which no key of ours can select. The build now replaces those functions' bodies with a trap, which gave 1,926,973 bytes. A call
to one would stop the program, so it could never pass a bad signature. Verifying ECDSA with our own code would drop `math/big` too,
but we prefer the standard library's verifier.

We used a build tag of our own, and not `js`, to leave `net/http` out. A Go program that already built `client.Open` for a browser
keeps working. The rules of the HTTP interface stayed in `api`, above a `Sender` that knows nothing of them.

## What a browser changed

A page may not set `Accept-Encoding`, so it would have received the draft's bytes, several times as many as the short form. It
now asks under a header of ours, and the reply names its encoding the same way, so that no browser or proxy tries to decode it.

Go's JavaScript runtime sets `Go`, `fs` and `process` on the global object. The build wraps it in a function whose `globalThis` is
ours. A panic in Go would end every client on the page, so TypeScript checks each argument, and each callback returns a promise.

We first exported a report's serial number, so that an app could acknowledge changes after a restart. That was wrong: serials start again
once every change is acknowledged, so a kept number could have cleared changes that the user never saw. Both wrappers now take
only a report from the same client.

We also rebuilt only part of an answer for `replace`, the part that the client then read. Within the hour the client began to read the log's ID
too, and every `replace` from JavaScript conflicted. `make test-sdk` caught it. The wrapper now hands back all that it was given.

## Phones, with no phone

We had neither Android's NDK nor Xcode. But what `gobind` writes for Android is plain JNI, apart from one logging call and one class name.
With those two stood in for, it builds for a desktop JVM, and the Kotlin example runs against a real cluster. That tests what we
most doubted: that a caught exception can go back into Go and be taken apart there. The Swift example has been checked against nothing
but a reading of the generated header.
