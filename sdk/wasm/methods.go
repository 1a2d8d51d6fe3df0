//go:build js && wasm

package main

import (
	"context"
	"syscall/js"
	"time"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/sdk/internal/facade"
)

var methods = map[string]func(context.Context, *device, js.Value) (any, error){
	"lookup": func(ctx context.Context, c *device, args js.Value) (any, error) {
		return answered(c.Lookup(ctx, bytesOf(args.Get("label"))))
	},
	"lookupVersion": func(ctx context.Context, c *device, args js.Value) (any, error) {
		version, err := facade.Version(int64(args.Get("version").Float()))
		if err != nil {
			return nil, err
		}
		return answered(c.LookupVersion(ctx, args.Get("log").Int(), bytesOf(args.Get("label")), version))
	},
	"sync": func(ctx context.Context, c *device, args js.Value) (any, error) {
		results, _ := c.Sync(ctx, convert(elements(args.Get("labels")), bytesOf)) // each result holds its own error
		return convert(results, func(r client.Result) any { yield(); return resultObject(r) }), ctx.Err()
	},
	"own": func(ctx context.Context, c *device, args js.Value) (any, error) {
		return answered(c.Own(ctx, bytesOf(args.Get("label"))))
	},
	"ownNew": func(ctx context.Context, c *device, args js.Value) (any, error) {
		return nil, c.OwnNew(ctx, bytesOf(args.Get("label")))
	},
	"expect": func(ctx context.Context, c *device, args js.Value) (any, error) {
		return nil, c.Expect(ctx, bytesOf(args.Get("label")), bytesOf(args.Get("value")), time.UnixMilli(int64(args.Get("deadlineMs").Float())))
	},
	"unexpect": func(ctx context.Context, c *device, args js.Value) (any, error) {
		return nil, c.Unexpect(ctx, bytesOf(args.Get("label")), bytesOf(args.Get("value")))
	},
	"disown": func(ctx context.Context, c *device, args js.Value) (any, error) {
		return nil, c.Disown(ctx, bytesOf(args.Get("label")))
	},
	"replace": func(ctx context.Context, c *device, args js.Value) (any, error) {
		previous, err := answerOf(args.Get("previous"))
		if err != nil {
			return nil, err
		}
		return answered(c.Replace(ctx, previous, bytesOf(args.Get("value"))))
	},
	"monitor": func(ctx context.Context, c *device, args js.Value) (any, error) {
		report, err := c.monitor(ctx, args.Get("budget"))
		if len(report.Changes) > 0 {
			c.reports = append(c.reports, numbered{args.Get("report").Int(), facade.Stub(report)})
		}
		return reportObject(report, err), nil
	},
	"acknowledge": func(ctx context.Context, c *device, args js.Value) (any, error) {
		id := args.Get("report").Int()
		i := c.find(id)
		if i < 0 { // it has no change that is still to be acknowledged
			return nil, nil
		}
		if err := c.Acknowledge(ctx, c.reports[i].Report); err != nil {
			return nil, err
		}
		c.reports = c.reports[c.find(id)+1:] // those that ended earlier hold nothing more
		return nil, nil
	},
	"acknowledgeAnswer": func(ctx context.Context, c *device, args js.Value) (any, error) {
		answer, err := answerOf(args.Get("answer"))
		if err != nil {
			return nil, err
		}
		return nil, c.Acknowledge(ctx, answer)
	},
	"logs": func(_ context.Context, c *device, _ js.Value) (any, error) {
		return convert(c.Logs(), logObject), nil
	},
	"testify": func(ctx context.Context, c *device, _ js.Value) (any, error) {
		testimony, err := c.Testify(ctx)
		return array(testimony), err
	},
	"compare": func(ctx context.Context, c *device, args js.Value) (any, error) {
		return nil, c.Compare(ctx, bytesOf(args.Get("testimony")))
	},
	"attest": func(ctx context.Context, c *device, args js.Value) (any, error) {
		key, err := facade.DeviceKey(bytesOf(args.Get("seed")))
		if err != nil {
			return nil, err
		}
		return c.Attest(ctx, key)
	},
}

func (c *device) monitor(ctx context.Context, budget js.Value) (client.Report, error) {
	if budget.IsUndefined() {
		return c.Monitor(ctx)
	}
	return c.MonitorWithin(ctx, client.Budget{
		Time: facade.Milliseconds(int64(budget.Get("timeMs").Float())), Bytes: int64(budget.Get("bytes").Float()),
		Progress: func(p client.Progress) {
			budget.Call("progress", object{"log": p.Log.Index, "left": p.Left, "roundTrips": p.RoundTrips, "bytes": p.Bytes})
		},
	})
}

func answered(answer client.Answer, err error) (any, error) { return answerObject(answer), err }
