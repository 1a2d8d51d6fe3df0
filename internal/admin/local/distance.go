package local

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"keyferry.example/keyferry/internal/admin/deploy"
	"keyferry.example/keyferry/internal/host"
)

// This file puts the regions of a cluster on one machine some way apart. The node that opens a connection to another region delays
// it in both directions. Bandwidth is not limited, and TCP's own windows and timers see no delay. Like Cut, this needs RunIfNode.

const (
	distanceFile = "distance.json"
	crossedFile  = "crossed" // the bytes that the node's connections have carried between regions
)

// distance is one node's view of the regions.
type distance struct {
	Trip    time.Duration     // there and back
	Home    string            // its region
	Regions map[string]string // by address

	crossed atomic.Uint64
}

// SetRegionTrip gives the round trip between any two regions to the nodes that start from now on.
func (c *Cluster) SetRegionTrip(trip time.Duration) (err error) {
	regions := map[string]string{}
	for _, n := range c.Layout().Nodes() {
		regions[n.Address] = n.Region
	}
	for _, n := range c.Layout().Nodes() {
		content, _ := json.Marshal(&distance{Trip: trip, Home: n.Region, Regions: regions}) // these always encode
		err = errors.Join(err, os.WriteFile(filepath.Join(c.nodeDir(n.Name), distanceFile), content, 0o600))
	}
	return err
}

// CutOffRegion silently parts a region from the others, in place of every node's Cut. The empty name heals them all.
func (c *Cluster) CutOffRegion(region string) error {
	nodes := c.Layout().Nodes()
	return host.Each(host.OS{}, len(nodes), len(nodes), func(i int) error { return c.Cut(nodes[i].Name, Cut{Region: region}) })
}

// CrossedBytes returns how many bytes the running nodes had sent between regions a moment ago.
func (c *Cluster) CrossedBytes() (total uint64) {
	for _, n := range c.Layout().Nodes() {
		content, _ := os.ReadFile(filepath.Join(c.nodeDir(n.Name), crossedFile)) // a node that has yet to write it counts as zero
		bytes, _ := strconv.ParseUint(string(content), 10, 64)
		total += bytes
	}
	return total
}

// readDistance returns nil if the node's regions are not apart. Otherwise it keeps the crossedFile current from now on.
func readDistance(nodeDir string) *distance {
	d := new(distance)
	if content, err := os.ReadFile(filepath.Join(nodeDir, distanceFile)); err != nil || json.Unmarshal(content, d) != nil {
		return nil
	}
	go func() {
		path := filepath.Join(nodeDir, crossedFile)
		for range time.Tick(200 * time.Millisecond) {
			if os.WriteFile(path+".new", strconv.AppendUint(nil, d.crossed.Load(), 10), 0o600) == nil {
				_ = os.Rename(path+".new", path) // the next tick tries again
			}
		}
	}()
	return d
}

// awaitLink returns once nothing parts the node from another region.
func (w *wiring) awaitLink(ctx context.Context, region string) error {
	return w.changed.Until(ctx, host.OS{}, host.Forever, func() bool {
		parted := w.cut.Load().Region
		return parted == "" || parted != region && parted != w.distance.Home
	})
}

// stretch returns a new connection as it would be if its peer were as far away as its region is.
func (w *wiring) stretch(ctx context.Context, conn net.Conn, address string) (net.Conn, error) {
	if w.distance == nil || w.distance.Regions[address] == w.distance.Home || w.distance.Regions[address] == "" {
		return conn, nil
	}
	region := w.distance.Regions[address]
	if err := errors.Join(w.awaitLink(ctx, region), host.Sleep(ctx, host.OS{}, w.distance.Trip)); err != nil { // TCP's handshake
		return nil, errors.Join(err, conn.Close())
	}
	near, far := net.Pipe()
	go w.carry(far, conn, region)
	go w.carry(conn, far, region)
	return near, nil
}

// carry copies one direction of a connection, half a round trip late, and closes its destination at the end.
func (w *wiring) carry(from, to net.Conn, region string) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	const inFlight = 1024
	packets := make(chan packet, inFlight)
	go func() {
		defer close(packets)
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{slices.Clone(buffer[:n]), time.Now().Add(w.distance.Trip / 2)}
		}
	}()
	defer to.Close()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		_ = w.awaitLink(context.Background(), region) // it cannot fail
		n, _ := to.Write(p.bytes)                     // after a failure, the other direction closes the source
		w.distance.crossed.Add(uint64(n))
	}
}

// dealRegions gives the nodes of each role, and the cells, to some regions in turn.
func dealRegions(spec *deploy.Spec, regions []string) {
	groups := [][]*deploy.NodeSpec{spec.Lookups, {spec.Registrar}}
	for _, l := range spec.Logs {
		groups = append(groups, l.Sequencers, l.Witnesses, l.Movers, l.Lookups)
		for i, cell := range l.Cells {
			for _, n := range cell.Replicas {
				n.Region = regions[i%len(regions)]
			}
		}
	}
	for _, group := range groups {
		for i, n := range group {
			n.Region = regions[i%len(regions)]
		}
	}
}
