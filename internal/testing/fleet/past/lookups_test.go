package past

import (
	"bytes"
	"os"
	"testing"

	"keyferry.example/keyferry/client"
	"keyferry.example/keyferry/internal/admin/local"
)

func TestABuiltLookupServerNeedNotLoad(t *testing.T) {
	shape := smallShape
	shape.Followers, shape.Sequencers, shape.Lookups = 0, 1, 1
	cluster := must(local.Prepare(t.TempDir(), shape))(t)
	defer cluster.Close()
	must(Build(t.Context(), cluster.Folder, smallPlan(), Options{Lookups: true}))(t)
	defer cluster.Down(t.Context())
	must(0, cluster.Start(t.Context()))(t)
	must(0, cluster.WaitReady(t.Context()))(t)
	phone := must(client.New(cluster.ClientOptions()))(t)
	if answer := must(phone.LookupVersion(t.Context(), 0, smallPlan().History(0).Label, 0))(t); !answer.Found {
		t.Error("the first label's first version is missing")
	}
	logged := must(os.ReadFile(cluster.LogFile("lookup-1")))(t)
	if bytes.Contains(logged, []byte("loading")) || bytes.Contains(logged, []byte("earlier versions")) || !bytes.Contains(logged, []byte("opened its files")) {
		t.Errorf("the server logged:\n%s", logged)
	}
}
