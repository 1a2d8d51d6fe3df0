package kube

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/sequencer"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/internal/transport/rpc"
	"keyferry.example/keyferry/kt"
)

// A new log's sequencers need the empty log once. If it lay in their Secrets, then any volume that
// was replaced, however much later, would get it again: a restore from the oldest backup there is.
// So it travels apart, as a permit to write the empty log, which is issued once and soon expires.

// PermitLife is how long a permit lasts.
const PermitLife = time.Hour

const (
	permitFormat = "keyferry first start 1"
	askLimit     = 2 * time.Second
)

type permit struct {
	Format  string    `json:"format"`
	Log     kt.Hash   `json:"log"`
	Expires time.Time `json:"expires"`
}

// Permit returns the Secret with which a new log's sequencers start it. It refuses a log that has
// had one, unless again is set, and always one that is seen to have signed a head.
func Permit(ctx context.Context, f *deploy.Folder, name string, now time.Time, again bool) (*Secret, error) {
	log := f.Layout().Log(name)
	if log == nil || len(log.Sequencers) == 0 {
		return nil, fmt.Errorf("%s has no log called %q that has sequencers", f.Dir, name)
	}
	for _, n := range log.Sequencers {
		data := deploy.Data(deploy.NodeFolder(f.Dir, n.Name))
		if held, err := sequencer.Check(host.Dir(data)); err != nil || held.Size > 0 {
			return nil, fmt.Errorf("%s does not hold the empty log that init made, so log %q may have run before, and cannot be started afresh", data, name)
		}
	}
	if holder := headHolder(ctx, f.Net(), log); holder != "" {
		return nil, fmt.Errorf("log %q has signed heads, as %s shows, so starting it afresh would fork it", name, holder)
	}
	record := filepath.Join(f.Dir, "config", "first-start-"+name+".json") // where backups include it
	if _, err := os.Stat(record); !again && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("log %q has had its first start. A sequencer that lost its volume copies from its peers, and needs no permit. "+
			"Only if the log has never signed a head, repeat this with --again", name)
	}
	content, err := json.Marshal(permit{permitFormat, log.ID(), now.Add(PermitLife).UTC()})
	if err != nil {
		return nil, err
	}
	secret := newSecret("first-start."+name, map[string][]byte{"permit.json": content})
	return &secret, durable.Save(record, content)
}

// headHolder returns a sequencer or a witness that holds a head of the log. Those of a new log are not running yet.
func headHolder(ctx context.Context, net rpc.Network, log *layout.Log) string {
	for _, n := range log.Sequencers {
		if s, err := protocol.SequencerStatus.Call(ctx, net, n.Name, &rpc.None{}, askLimit); err == nil && s.Head.Size > 0 {
			return n.Name
		}
	}
	for _, n := range log.Witnesses {
		if s, err := protocol.WitnessStatus.Call(ctx, net, n.Name, &rpc.None{}, askLimit); err == nil && s.Head.Size > 0 {
			return n.Name
		}
	}
	return ""
}

// UsePermit writes the empty log to a sequencer's locked data folder, if that has no log and path
// holds a permit that is still good. It returns a sentence that says what it did.
func UsePermit(path, data string, log *layout.Log, now time.Time) (string, error) {
	if _, err := sequencer.Check(host.Dir(data)); !errors.Is(err, sequencer.ErrNoLog) {
		return "The folder holds a log already.", nil //nolint:nilerr // the sequencer repairs a damaged one from its peers
	}
	const fromPeers = ", so this sequencer will copy the log from its peers."
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "There is no permit for a first start" + fromPeers, nil
	} else if err != nil {
		return "", err
	}
	var p permit
	switch err := json.Unmarshal(content, &p); {
	case err != nil || p.Format != permitFormat:
		return "", fmt.Errorf("%s is not a permit that this program can read", path)
	case p.Log != log.ID():
		return "The permit is for a log with other keys" + fromPeers, nil
	case now.After(p.Expires):
		return "The permit for a first start has expired" + fromPeers, nil
	}
	return "Wrote the empty log.", sequencer.Init(host.Dir(data), sequencer.Genesis{Log: log})
}
