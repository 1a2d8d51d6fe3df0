//go:build js && wasm

package main

import (
	"encoding/hex"
	"errors"
	"syscall/js"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/sdk/internal/facade"
)

type object = map[string]any

func array(b []byte) js.Value {
	v := js.Global().Get("Uint8Array").New(len(b))
	js.CopyBytesToJS(v, b)
	return v
}

// bytesOf never returns nil, which as a label would ask for a lookup token.
func bytesOf(v js.Value) []byte {
	b := make([]byte, v.Length())
	js.CopyBytesToGo(b, v)
	return b
}

func elements(list js.Value) []js.Value {
	values := make([]js.Value, list.Length())
	for i := range values {
		values[i] = list.Index(i)
	}
	return values
}

func convert[From, To any](list []From, each func(From) To) []To {
	converted := make([]To, len(list))
	for i, element := range list {
		converted[i] = each(element)
	}
	return converted
}

func headObject(h client.Head) object {
	return object{
		"log": h.Log.Index, "logId": hex.EncodeToString(h.Log.ID[:]), "size": uint64(h.Size),
		"root": hex.EncodeToString(h.Root[:]), "timestampMs": uint64(h.Timestamp), "sealed": h.Sealed,
	}
}

func answerObject(a client.Answer) any {
	return object{
		"head": headObject(a.Head), "label": array(a.Label), "found": a.Found, "version": uint64(a.Version),
		"value": array(a.Value), "erased": a.Erased, "moved": a.Moved, "reverted": a.Reverted, "unconfirmed": false,
		"outcome": hex.EncodeToString(a.Outcome[:]),
	}
}

// answerOf undoes answerObject, but for the head's signature, which that leaves out.
func answerOf(v js.Value) (client.Answer, error) {
	h := v.Get("head")
	flattened := facade.Flattened{
		LogID: h.Get("logId").String(), Root: h.Get("root").String(), Outcome: v.Get("outcome").String(),
		Size: int64(h.Get("size").Float()), Version: int64(v.Get("version").Float()),
	}
	return flattened.Into(client.Answer{
		Head:  client.Head{Log: client.Log{Index: h.Get("log").Int()}, Timestamp: kt.Timestamp(h.Get("timestampMs").Float()), Sealed: h.Get("sealed").Truthy()},
		Label: bytesOf(v.Get("label")), Value: bytesOf(v.Get("value")),
		Found: v.Get("found").Truthy(), Erased: v.Get("erased").Truthy(), Moved: v.Get("moved").Truthy(), Reverted: v.Get("reverted").Truthy(),
	})
}

func resultObject(r client.Result) any {
	if r.Err != nil {
		return object{"failure": failureObject(r.Err)}
	}
	return object{"answer": answerObject(r.Answer)}
}

func logObject(l client.LogReport) any {
	return object{
		"head": headObject(l.Head), "history": facade.History(l.History), "unconfirmed": l.Unconfirmed,
		"compared": uint64(l.Compared), "uncompared": facade.Text(l.Uncompared),
	}
}

func changeObject(c client.Change) any {
	return object{
		"log": c.Log.Index, "label": array(c.Label), "version": uint64(c.Version), "value": array(c.Value),
		"erased": c.Erased, "withheld": c.Withheld, "lie": string(c.Lie), "caveat": string(c.Caveat), "evidence": array(c.Evidence),
	}
}

// reportObject keeps the report beside the error, since it is valid even then.
func reportObject(r client.Report, err error) any {
	result := object{"report": object{
		"logs": convert(r.Logs, logObject), "owned": convert(r.Owned, answerObject),
		"changes": convert(r.Changes, changeObject),
	}}
	if err != nil {
		result["failure"] = failureObject(err)
	}
	return result
}

func failureObject(err error) any {
	f := facade.Explain(err)
	failure := object{"kind": f.Kind, "code": f.Code, "message": f.Message, "retryAfterMs": f.RetryAfterMs, "lie": f.Lie}
	failure["unproven"], failure["maybeSaved"] = f.Unproven, f.MaybeSaved
	if f.Label != nil {
		failure["label"] = array(f.Label)
	}
	if f.Evidence != nil {
		failure["evidence"] = array(f.Evidence)
	}
	if f.Winner != nil {
		failure["winner"] = answerObject(*f.Winner)
	}
	if f.Flagged != nil {
		failure["answer"] = answerObject(*f.Flagged)
	}
	if cause, ok := errors.AsType[thrown](err); ok {
		if failure["cause"] = cause.value; errors.Is(err, client.ErrState) { // the state may well be sound
			failure["code"] = "not-loaded"
		}
	}
	return failure
}
