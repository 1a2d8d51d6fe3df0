package sim

import (
	"context"
	"slices"
	"time"

	"keyferry.example/keyferry/internal/transport/rpc"
)

// dying is the network of a command that is killed once one of its writes has been served, before it hears of that.
type dying struct {
	rpc.Network
	writes []string
	left   int
	kill   context.CancelFunc
}

func (d *dying) Call(ctx context.Context, node, method string, request []byte, limit time.Duration) ([]byte, error) {
	if d.left == 0 {
		return nil, context.Canceled
	}
	answer, err := d.Network.Call(ctx, node, method, request, limit)
	if err == nil && d.left > 0 && slices.Contains(d.writes, method) {
		d.left--
	}
	if d.left == 0 {
		d.kill()
		return nil, context.Canceled
	}
	return answer, err
}

// KillAtEachWrite runs an operator's command and kills it at its first write, repeats it and kills it at its second, and
// so on until it ends by itself. Writes are the calls of some methods. It calls killed with each error that a kill
// causes, and returns their number with the last run's error.
func (w *World) KillAtEachWrite(writes []string, command func(context.Context, rpc.Network) error, killed func(error)) (kills int, _ error) {
	for ; ; kills++ {
		ctx, cancel := context.WithCancel(context.Background())
		net := &dying{w.Operator.Net, writes, kills + 1, cancel}
		err := command(ctx, net)
		if cancel(); net.left > 0 {
			return kills, err
		}
		killed(err)
	}
}
