package client

import "keyferry.example/keyferry/client/internal/state"

// Caveat names something that a device has had to take on the operator's word. It is no alarm, since
// an honest directory can cause each, but a dishonest one could hide a forgery behind it. The device
// carries on, and each arises once, as a [Change] that Monitor repeats until it is acknowledged. Most have no label.
type Caveat string

// The caveats.
const (
	// CaveatSeal says that the successor was in no distinguished entry when the log was sealed, so
	// other phones may not have been shown this move. Calls fail with [ErrUnconfirmed] until the app has a [Pin].
	CaveatSeal = Caveat(state.CaveatSeal)
	// CaveatReceipt says that the log stopped answering before the device had finished with it, and
	// that no receipt for its retirement is recorded.
	CaveatReceipt = Caveat(state.CaveatReceipt)
	// CaveatOrder says that the log shows no seal although the next one is sealed. Only a replica that
	// has lagged through a whole move excuses that.
	CaveatOrder = Caveat(state.CaveatOrder)
	// CaveatSkipped says that the app now starts from a later log, and the device had not finished with this one.
	CaveatSkipped = Caveat(state.CaveatSkipped)
	// CaveatUnread says that an update went past other devices' versions of a label, and that their log was gone before
	// Monitor had read them. Any of them may have been a forgery. The change has the label, and the first such version.
	// It is also raised for a version that LookupVersion returned, if an erasure has made its monitoring impossible.
	CaveatUnread = Caveat(state.CaveatUnread)
	// CaveatOverdue says that a label's expected value is past its deadline, and is in none of the versions that the device has read.
	// Some version was withheld, though. [LieUnpublished] follows if those turn out to have other values, or to be erased.
	CaveatOverdue = Caveat(state.CaveatOverdue)
	// CaveatFlooded says that a label's unacknowledged changes have passed 24 MiB of values, or 32,768 versions, so that only the latest
	// are kept. Any of the others may have been a forgery. The change names the first of them, and LookupVersion can read them.
	CaveatFlooded = Caveat(state.CaveatFlooded)

	// CaveatRecovered says that the recovery keys or the app have sent the device to a new log. What the
	// old one showed others since the device last monitored it can no longer be checked.
	CaveatRecovered = Caveat(state.CaveatRecovered)
	// CaveatStolen is CaveatRecovered for a log whose signing key was stolen.
	CaveatStolen = Caveat(state.CaveatStolen)
	// CaveatLost says that the device's head of a log is not in the history that was recovered.
	// See [Client.LostHeads].
	CaveatLost = Caveat(state.CaveatLost)
	// CaveatUnproven says that the archive could not show whether that is so. Each Monitor asks again.
	CaveatUnproven = Caveat(state.CaveatUnproven)
	// CaveatRefilled says that nothing survives of a log, so that any label may have its value from the one before.
	CaveatRefilled = Caveat(state.CaveatRefilled)
	// CaveatReverted is about one label. It holds the first value that is flagged as [Answer.Reverted].
	// Until it is acknowledged, each further flagged value gets one too.
	CaveatReverted = Caveat(state.CaveatReverted)
)
