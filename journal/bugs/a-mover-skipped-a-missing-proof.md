# A mover skipped a missing proof

Before it writes a tombstone, a mover checks by the VRF proof that the copy is under its label's key. It skipped that check
if the proof was empty, because replicas of 0.4.0 sent none. So a faulty replica could leave the proof out, put the copy under
another key, and have the label tombstoned with no copy that a phone could find. We found it by reading.

An empty proof now fails like a wrong one. Every replica since 0.5.0 sends the proof, and a roll starts from that release.
