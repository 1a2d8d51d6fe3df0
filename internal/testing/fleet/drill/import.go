package drill

import (
	"context"
	"time"

	"keyferry.example/keyferry/internal/testing/fleet/load"
	"keyferry.example/keyferry/internal/testing/fleet/population"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt/chain"
)

// importPopulation gives each account its last past value as its only version. The last account
// goes last, so finding it shows that an earlier import was finished.
func (d *Drill) importPopulation(ctx context.Context) error {
	d.Say("importing %d accounts", d.People.Accounts)
	var items []protocol.Item
	for a := range d.People.Accounts {
		value := d.People.Value(a, population.Serial(d.People.Versions(a)-1))
		items = append(items, protocol.Item{Label: d.People.Label(a), Value: chain.Value{Bytes: value}.Encode()})
		if len(items) == protocol.MaxPuts || a == d.People.Accounts-1 {
			if _, err := d.Site.Operator.Import(ctx, items); err != nil {
				return err
			}
			items = items[:0]
		}
	}
	// An account that is absent at a head from before the import would look lost.
	return load.SleepUntil(ctx, time.Now().Add(2*d.Site.Layout().Logs[0].Period))
}
