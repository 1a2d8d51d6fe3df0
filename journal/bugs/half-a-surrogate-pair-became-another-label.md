# Half a surrogate pair became another account's label

Found by the tester of clients and connectors, a model.

**How it showed.** A row in a UTF-16 file, whose name had been cut inside a pair, was saved under the name that has U+FFFD there.

**Cause.** The library's decoder replaces what it cannot decode. Our check saw only escapes.

**Fix.** Rows, rosters and cluster files share one decoder, which turns invalid UTF-16 into invalid UTF-8, and the row is refused by its line. The library has no strict mode. Refusing every U+FFFD would have been shorter, but would refuse a sound file.

**Test.** `TestHalfAPairInAUTF16FileIsNotTakenForAnotherLabel`, and a property test of the decoder. The tester's script and its control pass.

**Cost.** None for UTF-8, which is still only copied.
