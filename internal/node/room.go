package node

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
	"keyferry.example/keyferry/internal/layout"
	"keyferry.example/keyferry/internal/operator"
	"keyferry.example/keyferry/internal/store"
	"keyferry.example/keyferry/internal/transport/protocol"
)

const (
	day          = 24 * time.Hour
	roomInterval = 10 * time.Second
	// A trend covers a whole day, since load has a daily cycle. It gives no forecast from less than leastTrend.
	longestTrend, leastTrend = day, 2 * time.Minute
	// See rush.
	rushReadings, longestRush = 5, 6 * time.Hour
)

// trend has the recent readings of some room that runs out, oldest first.
type trend []reading

type reading struct {
	uptime time.Duration
	room   float64
}

// with returns the trend with one more reading, and without those that have grown too old.
func (t trend) with(latest reading) trend {
	for len(t) > 0 && latest.uptime-t[0].uptime > longestTrend {
		t = t[1:]
	}
	return append(t, latest)
}

// daysLeft returns how long the latest room will last, or nil if it is not shrinking.
func (t trend) daysLeft() *float64 {
	if days := t.rush(); days != nil {
		return days
	} else if len(t) == 0 || t[len(t)-1].uptime-t[0].uptime < leastTrend {
		return nil
	}
	return t.fit()
}

// rush returns the forecast from the last few readings, if each is below the one before and they leave under longestRush.
// A day's trend would take hours to show that something has begun to fill a disk quickly.
func (t trend) rush() *float64 {
	if len(t) < rushReadings {
		return nil
	}
	last := t[len(t)-rushReadings:]
	days := last.fit()
	if days == nil {
		return nil
	}
	for i, r := range last[1:] { // one large file is no trend, so each step must have its part
		if last[i].room-r.room < (last[0].room-last[rushReadings-1].room)/(4*rushReadings) {
			return nil
		}
	}
	if *days >= longestRush.Hours()/24 {
		return nil
	}
	return days
}

// fit goes by least squares, since a store's files grow and shrink as they are merged, and two readings would mostly measure that.
func (t trend) fit() *float64 {
	latest := t[len(t)-1]
	var x, y, xx, xy float64
	for _, r := range t {
		days, room := float64(r.uptime-latest.uptime)/float64(day), r.room-latest.room
		x, y, xx, xy = x+days, y+room, xx+days*days, xy+days*room
	}
	n := float64(len(t))
	if slope := (n*xy - x*y) / (n*xx - x*x); slope < 0 {
		return new(latest.room / -slope)
	} else if latest.room == 0 {
		return new(0.0)
	}
	return nil
}

// diskTrend follows a data folder's own volume, and that together with any second one. The first hardly fills until the second has.
type diskTrend struct{ first, both trend }

func (d diskTrend) with(uptime time.Duration, data string) diskTrend {
	both, _ := store.Folder(data).Free() // zero raises the same alert as a full disk
	return diskTrend{d.first.with(reading{uptime, float64(diskFree(data))}), d.both.with(reading{uptime, float64(both)})}
}

// daysLeft returns the sooner of the two forecasts.
func (d diskTrend) daysLeft() *float64 {
	first, both := d.first.daysLeft(), d.both.daysLeft()
	if orForever(first) < orForever(both) {
		return first
	}
	return both
}

// forecast is how many days a node's disks and its log will last. Each is nil if it is not filling.
type forecast struct {
	disk map[string]*float64 // by folder
	log  *float64
}

// dataFolders returns the node's, and that of each instance that it runs, since those may be on other disks.
func (n *node) dataFolders() []string {
	folders := []string{n.Data}
	for _, instance := range n.folder.Layout().Instances(n.self.Name) {
		if n.shared.instance(instance.Log) != nil {
			folders = append(folders, deploy.InstanceData(n.Data, instance.Log))
		}
	}
	return folders
}

// tightest returns the least of some measure over those folders.
func (n *node) tightest(measure func(folder string) float64) float64 {
	least := math.Inf(1)
	for _, folder := range n.dataFolders() {
		least = min(least, measure(folder))
	}
	return least
}

// watchRoom keeps the forecast until ctx ends. It reads only while the node is ready, since a first copy fills a disk at a rate that does not last.
func (n *node) watchRoom(ctx context.Context) {
	disks, log := map[string]diskTrend{}, trend{}
	for host.Sleep(ctx, host.OS{}, roomInterval) == nil {
		if !n.ready() {
			continue
		}
		now, days := host.OS{}.Uptime(), map[string]*float64{}
		for _, folder := range n.dataFolders() {
			disks[folder] = disks[folder].with(now, folder)
			days[folder] = disks[folder].daysLeft()
		}
		if room := n.logRoom(); room != nil {
			log = log.with(reading{now, float64(room.Versions)})
		}
		n.forecast.Store(&forecast{days, log.daysLeft()})
	}
}

func (n *node) latestForecast() *forecast { return cmp.Or(n.forecast.Load(), new(forecast)) }

// logRoom is nil unless the node is a serving replica of a log that is not sealed.
func (n *node) logRoom() *deploy.LogRoom {
	log := n.folder.Layout().Log(n.self.Log)
	if n.self.Role != layout.Replica || log == nil {
		return nil
	}
	if state := n.service.follower.State(); state.Phase == protocol.Serving && !state.Sealed {
		return &deploy.LogRoom{Versions: operator.Vacancies(log, state.Census), Days: n.latestForecast().log}
	}
	return nil
}

var (
	logVersions = prometheus.NewDesc("keyferry_log_room_versions", "Further versions that the log can take.", []string{"log"}, nil)
	logDays     = prometheus.NewDesc("keyferry_log_room_days", "Days until the log is full, at the last day's rate.", []string{"log"}, nil)
)

func (n *node) collectLogRoom(metrics chan<- prometheus.Metric) {
	if room := n.logRoom(); room != nil {
		metrics <- prometheus.MustNewConstMetric(logVersions, prometheus.GaugeValue, float64(room.Versions), n.self.Log)
		metrics <- prometheus.MustNewConstMetric(logDays, prometheus.GaugeValue, orForever(room.Days), n.self.Log)
	}
}

func orForever(days *float64) float64 { return *cmp.Or(days, new(math.Inf(1))) }
