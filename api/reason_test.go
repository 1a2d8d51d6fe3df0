package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"keyferry.example/keyferry/api"
)

// The words below are those that release 0.5.0 sends, and that it and older phones match.
func TestAReasonSurvivesEveryEncodingAndKeepsItsWords(t *testing.T) {
	for _, c := range []struct {
		reason api.Reason
		detail string
		old    api.Error
	}{
		{api.Leaderless, "", api.Error{Code: api.Unavailable, Message: "waiting for the log's leader"}},
		{api.NotHeld, "", api.Error{Code: api.Unavailable, Message: "this server does not hold what that request needs"}},
		{api.UnknownCall, "echo", api.Error{Code: api.Unavailable, Message: "this node does not answer echo"}},
		{api.UnknownPath, ": POST to /v1/OPERATION", api.Error{Code: api.NotFound, Message: "no such operation: POST to /v1/OPERATION"}},
	} {
		refusal := c.reason.Refusal(c.detail)
		if refusal.Code != c.old.Code || refusal.Message != c.old.Message {
			t.Errorf("%s is worded %v, but earlier releases expect %v", c.reason, refusal, &c.old)
		}
		reworded, fromJSON := *refusal, new(api.Error)
		reworded.Message = "other words"
		encoded, err := json.Marshal(reworded)
		if err = errors.Join(err, json.Unmarshal(encoded, fromJSON)); err != nil {
			t.Fatal(err)
		}
		results, err := api.ParseBatchResults(api.AppendBatchResult(nil, api.BatchResult{Err: refusal}))
		if err != nil {
			t.Fatal(err)
		}
		for how, got := range map[string]error{"JSON": fromJSON, "a batch": results[0].Err, "0.5.0": &c.old, "wrapping": fmt.Errorf("asking: %w", refusal)} {
			if reason := api.ReasonOf(got); reason != c.reason {
				t.Errorf("%s became %q by way of %s", c.reason, reason, how)
			}
		}
	}
}

func TestOtherErrorsHaveNoReason(t *testing.T) {
	for _, err := range []error{
		nil, (*api.Error)(nil), errors.New("waiting for the log's leader"),
		api.Errorf(api.Invalid, "no such operation"), api.Errorf(api.Unavailable, "the update was not confirmed: waiting for the log's leader"),
	} {
		if reason := api.ReasonOf(err); reason != "" {
			t.Errorf("%v has the reason %s", err, reason)
		}
	}
}
