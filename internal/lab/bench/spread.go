package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/oracle"
)

const (
	// connectPatience is the longest that a phase waits for branches to connect. Any that have not then count as healthy and missing.
	connectPatience = time.Minute
	// confirmPatience is the longest that the end of a run waits for branches whose faults have just been mended.
	confirmPatience = 15 * time.Second
)

// A spreadFleet is a fleet on many hosts, as host 0 sees it.
type spreadFleet struct {
	*hub
	// here is host 0's own part.
	here *launch.Fleet
}

// runSpread is Run on host 0 of many. It writes a record in place of checking the answers: see CheckRecord.
func runSpread(ctx context.Context, config Config) (Report, error) {
	w, _, err := config.resolve()
	if err != nil {
		return Report{}, err
	}
	h, err := newHub(config.Setup, config.Place.Hosts, len(w.Branches), config.Out)
	if err != nil {
		return Report{}, err
	}
	listener, err := net.Listen("tcp", launch.ListenAddress(config.Place.Hub))
	if err != nil {
		return Report{}, err
	}
	server := &http.Server{Handler: h, ReadHeaderTimeout: time.Minute}
	defer server.Close()
	go server.Serve(listener)

	// Host 0 runs its own nodes as any host does.
	ready, left := make(chan *Host, 1), make(chan error, 1)
	go func() { left <- join(ctx, config.Setup, config.Place, config.Out, func(host *Host) { ready <- host }) }()
	fleet := spreadFleet{hub: h}
	select {
	case err := <-left:
		return Report{}, err
	case host := <-ready:
		fleet.here = host.fleet
	}
	b := &bench{Config: config, selection: selection{sites: fleet.here.Sites}, oracle: oracle.Oracle{Workload: w}}
	err = fleet.measure(ctx, b)
	h.stop(ctx)
	return b.report, errors.Join(err, <-left)
}

func (f spreadFleet) measure(ctx context.Context, b *bench) error {
	b.report.Fleet = b.describe(b.oracle.Workload)
	fleet := &b.report.Fleet
	fleet.Coordinators, fleet.Hosts, fleet.LeftOutHosts = len(f.here.CoordinatorURLs), len(f.hosts), f.muster(ctx, b.Patience)
	present, loaded := f.servingBranches()
	if len(present) == 0 {
		return errors.New("no host of branches became ready")
	}
	fleet.MeanCounters = loaded / int64(len(present))
	for branch := range f.here.Sites {
		if _, found := slices.BinarySearch(present, branch); !found {
			fleet.LeftOut = append(fleet.LeftOut, branch)
		}
	}
	b.selection.leftOut = fleet.LeftOut
	if len(fleet.LeftOut) > 0 {
		if err := f.here.KeepOnRoster(ctx, present); err != nil {
			return fmt.Errorf("taking the branches of hosts %v off the roster: %w", fleet.LeftOutHosts, err)
		}
	}
	f.awaitConnected(ctx)

	live, err := newLiveFleet(f.here, f)
	if err != nil {
		return err
	}
	defer live.closeClients()
	b.testbed = live
	b.recorder, err = startRecorder(b.RecordFile, f.hub, recordHead{*fleet, f.here.Sites})
	if err != nil {
		return err
	}
	_, err = b.runPhases(ctx)
	f.inflict(f.conditions.calm())
	f.confirm(ctx, confirmPatience)
	return errors.Join(err, b.recorder.close())
}

// awaitConnected waits until the serving hosts' branches are connected to every coordinator, or for connectPatience.
func (f spreadFleet) awaitConnected(ctx context.Context) {
	began := time.Now()
	for {
		branches, _ := f.servingBranches()
		var down int
		for _, url := range f.here.CoordinatorURLs {
			states, _ := f.here.StatesAt(ctx, url) // a coordinator that does not answer has no branch connected
			for _, b := range branches {
				if state := states[f.here.Sites[b].Name]; state == "" || state == client.StateDown {
					down++
				}
			}
		}
		if down == 0 || time.Since(began) > connectPatience || !sleepUntil(ctx, time.Now().Add(time.Second)) {
			fmt.Fprintf(f.log, "Waited %.0f s for the branches to connect; %d connections are not made.\n", time.Since(began).Seconds(), down)
			return
		}
	}
}

func (f spreadFleet) mend(ctx context.Context, next Conditions) error {
	// Only this goroutine changes the conditions.
	if f.conditions != next && f.conditions != next.calm() {
		f.inflict(next.calm())
		f.awaitConnected(ctx)
	}
	return ctx.Err()
}

// wire counts nothing: only the phases that ask one question at a time use it, and no row of the targets does.
func (spreadFleet) wire() Wire { return Wire{} }

func (f spreadFleet) read(ctx context.Context, period time.Duration) []Reading {
	return append(f.hub.read(ctx, period), f.state().reading())
}

// reading returns a Reading that has no meters, but tells of every host's outages and troubles.
func (s hostsState) reading() Reading { return Reading{Outages: s.Outages, Troubles: s.Troubles} }
