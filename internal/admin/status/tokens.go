package status

import "fmt"

// Some tokens are always refused, as expired ones are. It is a trouble from this many a second, if they are this part of all requests.
const leastBadTokens, mostlyBadTokens = 5, 0.9

// noteBadTokens finds an outage that no probe shows, since the operator's own tokens have another key.
func (r *Report) noteBadTokens() {
	var bad, answered float64
	for _, n := range r.Nodes {
		if n.Recent != nil {
			bad, answered = bad+n.Recent.badTokens, answered+n.Recent.answered
		}
	}
	if bad >= leastBadTokens && bad >= mostlyBadTokens*(bad+answered) {
		r.Troubles = append(r.Troubles, Trouble{
			Text: fmt.Sprintf("The servers refuse the tokens of almost all requests, %s a second.", figure(bad)), Harm: PhonesFail,
			Cost:   "Unless those requests are a stranger's, phones can neither look up nor update.",
			Remedy: "Compare the issuer, audience and keys under `tokens` in the cluster file with a token from the account service.",
		})
	}
}
