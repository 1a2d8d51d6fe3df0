package receipt

import (
	"errors"

	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// A search shows only the entries from the last distinguished one on. So a log could freeze one list,
// let devices check it for months, and swap it for a shorter one just before the receipt. What rules
// that out is to monitor the list's label as its owner would, from the log's first entry.

// Asker sends one request to the recording log, and returns the response.
type Asker func(op string, request []byte) ([]byte, error)

// ProveFrozen returns the responses that show every distinguished entry of the recording log to hold
// either no list for a log, or the one in the kept proof enrolment. They are Proofs.Frozen. With an
// error it returns those that it had got.
func ProveFrozen(recorder *kt.Verifier, log kt.Hash, enrolment []byte, ask Asker) (responses [][]byte, err error) {
	err = followList(recorder, log, enrolment, func(op string, request []byte) ([]byte, error) {
		response, err := ask(op, request)
		if err == nil {
			responses = append(responses, response)
		}
		return response, err
	})
	return responses, err
}

// checkFrozen goes through the same steps as ProveFrozen, with the responses that it kept.
func (p *Proofs) checkFrozen(recorder *kt.Verifier, log kt.Hash) error {
	rest := p.Frozen
	err := followList(recorder, log, p.Enrolment, func(string, []byte) (response []byte, _ error) {
		if len(rest) == 0 {
			return nil, errors.New("it ends early")
		}
		response, rest = rest[0], rest[1:]
		return response, nil
	})
	if err == nil && len(rest) > 0 {
		err = errors.New("it goes on past its end")
	}
	if err != nil {
		return invalid("the proof that the frozen list never changed: %v", err)
	}
	return nil
}

func followList(recorder *kt.Verifier, log kt.Hash, enrolment []byte, ask Asker) error {
	_, found, err := chain.TopicEnrolment.ReadKept(recorder, log, enrolment)
	if err != nil {
		return err
	}
	response, err := ask("update", found.Owner().UpdateRequest(found.View, nil).Encode())
	if err != nil {
		return err
	}
	added, err := recorder.Update(kt.Basis{View: found.View, AnyAge: true}, found.Owner(), nil, response)
	if err != nil {
		return err
	}
	if len(added.Values) != 1 || added.Owner.Commitment() != found.Commitment {
		return errors.New("the log first added another list")
	}
	for page := (&kt.Monitored{View: added.View, Owner: added.Owner}); !page.Complete; {
		response, err := ask("owner-monitor", page.Owner.MonitorRequest(page.View).Encode())
		if err != nil {
			return err
		}
		page, err = recorder.OwnerMonitor(kt.Basis{View: page.View, AnyAge: true}, page.Owner, response)
		if err != nil {
			return err
		}
		if page.Stalled {
			return errors.New("the log withholds a distinguished entry")
		}
	}
	return nil
}
