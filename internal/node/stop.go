package node

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/platform/durable"
	"keyferry.example/keyferry/internal/transport/rpc"
)

// An operator stops a node by ending its process. One log's instance in a shared lookup server is stopped
// by a mark beside its folder instead, which holds over a restart of the process.

// StopInstance makes or removes that mark. It answers once a stopped instance has ended.
var StopInstance = rpc.Method[Stop, rpc.None]{Name: "stop-instance"}

// Stop says whether a log's instance is to be stopped, or to run again.
type Stop struct {
	Log     string `json:"log"`
	Stopped bool   `json:"stopped"`
}

func stopMark(data string) string { return data + ".stopped" }

// IsStopped reports whether the instance with a data folder has the mark.
func IsStopped(data string) bool {
	_, err := os.Stat(stopMark(data))
	return err == nil
}

// MarkStopped makes or removes the mark of the instance with a data folder.
func MarkStopped(data string, stopped bool) error {
	switch {
	case stopped:
		return durable.Save(stopMark(data), nil)
	case IsStopped(data):
		return cmp.Or(os.Remove(stopMark(data)), host.Dir(filepath.Dir(data)).Sync())
	}
	return nil
}

func (s *sharedServer) serveStop(ctx context.Context, q *Stop) (*rpc.None, error) {
	if s.node.folder.Layout().Log(q.Log) == nil {
		return nil, api.Errorf(api.Unavailable, "it does not know of log %q: copy its config/ to it", q.Log)
	}
	if err := s.node.data.Check(); err != nil {
		return nil, err
	}
	err := MarkStopped(deploy.InstanceData(s.node.Data, q.Log), q.Stopped)
	for err == nil && q.Stopped && s.Idle(q.Log) == "" {
		err = host.Sleep(ctx, host.OS{}, 20*time.Millisecond)
	}
	return &rpc.None{}, err
}
