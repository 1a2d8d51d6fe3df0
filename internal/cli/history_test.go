package cli_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/transport/protocol"
	"keyferry.example/keyferry/kt"
	"keyferry.example/keyferry/kt/chain"
)

// With KEYFERRY_HISTORY="5000 1" this times a label of 5,000 versions, each in an entry of its own.
func TestAHistoryOfManyPages(t *testing.T) {
	var count, step int
	fmt.Sscan(cmp.Or(os.Getenv("KEYFERRY_HISTORY"), "600 8"), &count, &step)
	d := startRecoveryDrill(t, "--period=20ms")
	f, err := deploy.Open(d.dir)
	d.must(err)
	defer f.Close()
	for next := 0; next < count; next += step {
		update := kt.UpdateRequest{Label: []byte("busy")}
		if next > 0 {
			update.Greatest = kt.Some(kt.Version(next - 1))
		}
		for i := range step {
			update.Values = append(update.Values, chain.Value{Bytes: []byte(strconv.Itoa(next + i))}.Encode())
		}
		_, err := protocol.Ask.Call(t.Context(), f.Net(), "old-a-1", &protocol.Question{Request: api.Request{Op: api.OpUpdate, Body: update.Encode()}}, time.Minute)
		d.must(err)
	}

	var listed struct {
		Versions []struct {
			Version int
			Value   []byte
			Writer  string
			Proven  []string
		}
	}
	start := time.Now()
	d.must(json.Unmarshal([]byte(d.run(0, "history", "busy", "--json")), &listed))
	t.Logf("%d versions took %v", count, time.Since(start))
	if len(listed.Versions) != count {
		t.Fatalf("got %d versions, want %d", len(listed.Versions), count)
	}
	for i, v := range listed.Versions {
		if v.Version != i || string(v.Value) != strconv.Itoa(i) || v.Writer != "device" || !slices.Contains(v.Proven, "value") {
			t.Fatalf("version %d is %+v", i, v)
		}
	}

	d.kill("new-a-")
	d.says(3, strconv.Quote(strconv.Itoa(count-1)), "history", "busy") // what the other log has is still listed
}
