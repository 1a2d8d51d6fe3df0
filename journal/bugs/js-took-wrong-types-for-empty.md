# The JavaScript SDK took an argument of the wrong type for an empty list

**Class 1.** Case `connectors/05`, found by the connectors tester, a model.

**How it showed.** `open` with a single pin, an object of pins or a promise of them succeeded with no pin at all, so the app shipped with that protection off. A storage whose `load`
returned `{rows: [...]}` opened as a new device. A BigInt among an answer's flags ended the Node process.

**Cause.** `Array.from` makes an empty array of any object that has no length. Go's `syscall/js` panics when it is asked whether a BigInt is truthy, and the flags went through unchecked.

**Fix.** One function, `list`, takes any iterable object and refuses the rest, so an app that passed a `Set` still works. The flags become booleans in JavaScript. Looking for the same mistake,
we found that `replace` cut an answer's version to 32 bits, and it now refuses such a version.

**Test.** The chapter `mistakes` of `sdk/js/test/story.js`, in Node and in Chromium.

**Cost.** None.
