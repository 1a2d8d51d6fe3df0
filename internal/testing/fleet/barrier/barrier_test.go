package barrier

import (
	"errors"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestTheAnswerToTheLastArrival(t *testing.T) {
	at := func(machine int, step string) Arrival {
		return Arrival{Machine: machine, Step: step, Awaited: []int{0, 1}}
	}
	failed := Arrival{Machine: 1, Step: "start", Failed: true}
	for name, c := range map[string]struct {
		arrivals []Arrival // one a second
		want     standing
	}{
		"repeats count once":               {[]Arrival{at(0, "build"), at(0, "build")}, standing{Missing: []int{1}}},
		"steps are counted apart":          {[]Arrival{at(1, "start"), at(0, "build")}, standing{Missing: []int{1}}},
		"an onlooker stands in for nobody": {[]Arrival{at(0, "build"), at(2, "build")}, standing{Missing: []int{1}}},
		"all are told the same time":       {[]Arrival{at(0, "build"), at(1, "build"), at(0, "build")}, standing{Passed: time.Unix(1, 0)}},
		"a failure ends a wait":            {[]Arrival{failed, at(0, "build")}, standing{Failure: `machine 1 failed in step "start"`}},
		"a passed step stays passed":       {[]Arrival{at(0, "build"), at(1, "build"), failed, at(0, "build")}, standing{Passed: time.Unix(1, 0)}},
		"the last step outlasts a failure": {[]Arrival{failed, at(0, lastStep)}, standing{Missing: []int{1}}},
		"different settings are a failure": {[]Arrival{at(0, "build"), {Machine: 1, Settings: "other"}, at(0, "build")}, standing{Failure: "machines 0 and 1 were given different specs or flags"}},
	} {
		var got standing
		s := newState()
		for i, a := range c.arrivals {
			got = s.arrive(&a, time.Unix(int64(i), 0))
		}
		if !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func serve(t *testing.T, reports string) Client {
	server := httptest.NewServer(NewServer(reports))
	t.Cleanup(server.Close)
	return Client{Address: server.Listener.Addr().String(), Progress: io.Discard}
}

func TestMachinesAgreeOnATime(t *testing.T) {
	var (
		times    [3]time.Time
		machines errgroup.Group
	)
	client := serve(t, t.TempDir())
	for i := range times {
		machines.Go(func() (err error) {
			times[i], err = client.Await(t.Context(), Arrival{Machine: i, Step: "build", Awaited: []int{0, 1, 2}})
			return err
		})
	}
	if err := machines.Wait(); err != nil || times[0].IsZero() || !times[0].Equal(times[1]) || !times[0].Equal(times[2]) {
		t.Error(times, err)
	}
}

func TestOnlyReportsAreStored(t *testing.T) {
	dir := t.TempDir()
	client := serve(t, dir)
	for _, name := range []string{"run.sh", "../drill-7.json"} {
		if err := client.HandIn(t.Context(), name, nil); !errors.Is(err, errRefused) {
			t.Errorf("%s: %v", name, err)
		}
	}
	err := client.HandIn(t.Context(), "drill-7.json", []byte("{}"))
	if stored, _ := os.ReadFile(filepath.Join(dir, "drill-7.json")); err != nil || string(stored) != "{}" {
		t.Errorf("%q, %v", stored, err)
	}
}
