package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/transport/pki"
)

// A Place is one host's place in a fleet that spans many. Setup.Fleet.Run says which nodes it runs.
type Place struct {
	// Hosts is how many hosts there are, or 0 if the fleet is all on this one.
	// Host is this one's number. Host 0 asks the questions.
	Hosts, Host int
	// Hub is the HOST:PORT at which host 0 takes the others' bulletins.
	Hub string
}

const (
	// bulletinEvery is also often enough to keep open a path that some networks close when it is idle.
	bulletinEvery   = time.Second
	bulletinTimeout = 10 * time.Second
	// A host gives up if it has not yet reached the hub after joinPatience, or has lost it for hubPatience.
	joinPatience, hubPatience = 30 * time.Minute, 2 * time.Minute
)

// A bulletin is what a host tells the hub every second. Its times are by the host's clock.
type bulletin struct {
	Host int
	// Setup must be the same on every host.
	Setup string
	// Started tells one run of the host's program from the next.
	Started, Now time.Time
	// Ready means that the host's nodes are loaded, and take live traffic.
	Ready bool
	// Loaded is how many counters this run of the program has loaded.
	Loaded   int64
	Branches []acknowledgements
	Outages  []Outage
	Trouble  string
	// Change is that of the orders whose conditions have begun on the host.
	Change uint64
	// Reading, if it is set, answers the orders that had this ReadingNumber.
	Reading       *Reading
	ReadingNumber int
}

// acknowledgements are the times, in Unix nanoseconds, at which a branch acknowledged its batches from After+1 on.
type acknowledgements struct {
	Branch, After int
	Times         []int64
}

// orders are the hub's reply to a bulletin. They can choose among the lab's faults, and name no program or file.
type orders struct {
	// Run tells one benchmark from the next.
	Run  int64
	Stop bool
	// Recorded is how many acknowledgements the hub has of each of the bulletin's branches.
	Recorded []int

	// Conditions are the run's Change'th, and began Age ago. Age is negative until they begin.
	Conditions Conditions
	Change     uint64
	Age        time.Duration

	// A new ReadingNumber asks for a Reading of the last Period.
	ReadingNumber int
	Period        time.Duration
}

// errRejected marks a reply of the hub that sending again would not change.
var errRejected = errors.New("host 0 rejected this host")

// A member is a host's end of its exchange with the hub.
type member struct {
	url, token string
	// next is the bulletin to send.
	next bulletin
}

// hubToken returns the secret by which the hub knows its hosts.
func (s Setup) hubToken() (string, error) {
	identity, err := pki.Load(filepath.Join(s.Fleet.PKI, pki.Coordinator+".pem"))
	if err != nil {
		return "", fmt.Errorf("--pki must be a folder made by 'treetop pki init': %w", err)
	}
	key, err := identity.DeriveKey("lab hub")
	return hex.EncodeToString(key[:]), err
}

// summary has the settings on which hosts must agree.
func (s Setup) summary(hosts int) string {
	f := s.Fleet
	return fmt.Sprintf("%d hosts, %d branches, seed %d, %s links, hour %v, traffic %+v", hosts, f.Branches, f.Seed, f.Links, s.Hour, s.Traffic)
}

// Join runs one host's part of a fleet for a benchmark on host 0, until that stops it.
// After a crash or a power loss, call it again: it carries on from the data in setup.Fleet.Dir.
func Join(ctx context.Context, setup Setup, place Place, log io.Writer) error {
	return join(ctx, setup, place, log, func(*Host) {})
}

// join is Join, and calls ready once the host takes live traffic.
func join(ctx context.Context, setup Setup, place Place, log io.Writer, ready func(*Host)) error {
	token, err := setup.hubToken()
	if err != nil {
		return err
	}
	m := &member{url: "http://" + place.Hub, token: token, next: bulletin{Host: place.Host, Setup: setup.summary(place.Hosts), Started: time.Now()}}
	o, err := m.exchange(ctx, joinPatience)
	if err != nil || o.Stop {
		return err
	}

	// Each run has folders of its own, so a host finds data only if it has started again within the run.
	// The hub hears of an acknowledgement up to a second late, so the host notes it too, away from the branches' data.
	name := fmt.Sprintf("treetop-run-%d-host-%d", o.Run, place.Host)
	setup.Record = filepath.Join(os.TempDir(), name+"-acks")
	if setup.Fleet.Dir != "" {
		setup.Fleet.Dir = filepath.Join(setup.Fleet.Dir, name)
	}
	if setup.Fleet.SecondDir != "" {
		setup.Fleet.SecondDir = filepath.Join(setup.Fleet.SecondDir, name)
	}
	host, err := startNodes(ctx, setup, time.UnixMilli(o.Run), log)
	if err == nil {
		err = m.serve(ctx, host, log, ready)
		host.Stop()
	}
	if err != nil {
		m.next.Trouble = err.Error()
		_, _ = m.send(ctx) // the hub would otherwise know only that this host fell silent
		return err
	}
	return errors.Join(os.RemoveAll(setup.Record), os.RemoveAll(setup.Fleet.SecondDir), os.RemoveAll(filepath.Join(host.fleet.Dir, "data")))
}

// serve loads the host's branches, and meanwhile and afterwards sends bulletins and follows orders.
func (m *member) serve(ctx context.Context, host *Host, log io.Writer, ready func(*Host)) error {
	b := &m.next
	for _, branch := range host.branches {
		b.Branches = append(b.Branches, acknowledgements{Branch: branch})
	}
	o, err := m.exchange(ctx, hubPatience)
	if err != nil || o.Stop {
		return err
	}
	host.feed.Resume(o.Recorded)

	ctx, cancel := context.WithCancel(ctx)
	var loading sync.WaitGroup
	defer loading.Wait()
	defer cancel()
	loaded := make(chan error, 1)
	loading.Go(func() { loaded <- host.startTraffic(ctx, log) })

	for !o.Stop {
		b.Reading = nil
		switch {
		case b.Ready && o.Change != b.Change:
			if err := o.Conditions.validate(); err != nil {
				return err
			}
			// From the start on, join returns only when the first faults are in force. The hub waits to hear of that.
			start := time.Now().Add(-o.Age)
			if !sleepUntil(ctx, start) {
				return ctx.Err()
			}
			host.weather.join(o.Conditions, o.Change, start)
			b.Change = o.Change
		case b.Ready && o.ReadingNumber != b.ReadingNumber:
			b.Reading, b.ReadingNumber = new(host.readMeters(o.Period)), o.ReadingNumber
		default:
			select {
			case err := <-loaded:
				if err != nil {
					return errors.Join(err, host.fleet.Err())
				}
				b.Ready = true
				ready(host)
			case <-time.After(bulletinEvery):
			}
		}
		for i, recorded := range o.Recorded {
			b.Branches[i].After, b.Branches[i].Times = recorded, host.feed.Times(i, recorded)
		}
		_, b.Outages = host.weather.report()
		b.Loaded, b.Trouble = host.feed.Counts().Loaded, host.trouble()
		o, err = m.exchange(ctx, hubPatience)
		if err != nil {
			return err
		}
	}
	return nil
}

// exchange sends the bulletin until the hub replies.
func (m *member) exchange(ctx context.Context, patience time.Duration) (orders, error) {
	giveUp := time.Now().Add(patience)
	for {
		o, err := m.send(ctx)
		if err == nil || errors.Is(err, errRejected) {
			return o, err
		}
		if time.Now().After(giveUp) || !sleepUntil(ctx, time.Now().Add(bulletinEvery)) {
			return o, fmt.Errorf("reaching host 0: %w", err)
		}
	}
}

func (m *member) send(ctx context.Context) (o orders, err error) {
	ctx, cancel := context.WithTimeout(ctx, bulletinTimeout)
	defer cancel()
	var body bytes.Buffer
	m.next.Now = time.Now()
	if err := gob.NewEncoder(&body).Encode(m.next); err != nil {
		return o, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, m.url, &body)
	if err != nil {
		return o, err
	}
	request.Header.Set("Authorization", "Bearer "+m.token)
	response, err := hubClient.Do(request)
	if err != nil {
		return o, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusForbidden {
		return o, fmt.Errorf("%w: %s", errRejected, bytes.TrimSpace(reply))
	}
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(reply)).Decode(&o)
	}
	return o, err
}

// hubClient ignores any proxy that the environment names.
var hubClient = &http.Client{Transport: &http.Transport{}}
