package keyferry

import "keyferry.example/keyferry/sdk/internal/facade"

// The kinds of Failure.
const (
	// KindOutcomeUnknown says that the update may be saved. Repeat it with the same answer and value.
	KindOutcomeUnknown = facade.OutcomeUnknown
	// KindMisbehavior says that the log broke the protocol. Tell the user, and do not use the keys.
	KindMisbehavior = facade.Misbehavior
	// KindConflict says that another device wrote first, or may have. Merge with Winner and Replace it, unless MaybeSaved is set.
	KindConflict = facade.Conflict
	// KindReverted says that a recovery may have brought back a revoked key. Use Answer only once the user has checked it.
	KindReverted = facade.Reverted
	// KindRefused says that the log cannot answer now. Try again after RetryAfterMs.
	KindRefused = facade.Refused
	// KindRejected is a lasting refusal, such as a wrong token. Code says which.
	KindRejected = facade.Rejected
	// KindUnsupported says that the directory's next log needs a newer app.
	KindUnsupported = facade.Unsupported
	// KindState says that the state is damaged, for another directory or in use, or could not be saved.
	KindState = facade.State
	// KindPaused says that MonitorWithin has used up its budget. Call it again.
	KindPaused = facade.Paused
	// KindCancelled says that the Call was cancelled.
	KindCancelled = facade.Cancelled
)

// Failure is an error taken apart, since gomobile gives all errors one class.
type Failure struct {
	Kind, Code, Message string
	RetryAfterMs        int64
	Lie                 string
	Evidence            []byte  // set if anyone can check the lie
	Unproven            bool    // a gateway may be at fault, and not the log
	Winner              *Answer // of a conflict
	Answer              *Answer // that a failure of KindReverted withholds
	MaybeSaved          bool    // an earlier call may have saved the value, which Winner may have revoked
	Label               []byte  // that an alarm is about, or the only one that Monitor could not check
}

// Explain takes apart an error that a call of this package threw. It returns null for null.
func Explain(thrown error) *Failure {
	if thrown == nil {
		return nil
	}
	f := facade.Explain(thrown)
	failure := &Failure{Kind: f.Kind, Code: f.Code, Message: f.Message, RetryAfterMs: f.RetryAfterMs, Lie: f.Lie, Evidence: f.Evidence}
	failure.Unproven, failure.MaybeSaved, failure.Label = f.Unproven, f.MaybeSaved, f.Label
	if f.Winner != nil {
		failure.Winner = answerOf(*f.Winner)
	}
	if f.Flagged != nil {
		failure.Answer = answerOf(*f.Flagged)
	}
	return failure
}
