// Package shops is the part of the check that follows shops and their administrators: months of logs, personal
// data, closures, gentle stops, and the questions that take the most memory.
//
// Each [Kind] has a small fleet of its own. [Run] writes down what was acknowledged and every reply as it came.
// [Judge] holds the replies to what was acknowledged, whatever snapshots they name. Like package check, it uses
// only the public HTTP interface and command line.
package shops

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
)

// A Kind is a kind of run.
type Kind string

// The kinds. Each is described in the file of its name.
const (
	Months   Kind = "months"
	Personal Kind = "personal"
	Closures Kind = "closures"
	Stops    Kind = "stops"
	Rises    Kind = "rises"
	Memory   Kind = "memory"
)

// Kinds lists them all.
func Kinds() []Kind { return []Kind{Months, Personal, Closures, Stops, Rises, Memory} }

// A script is what a Kind needs, and does.
type script struct {
	// shops is how many it has, or 0 for as many as the caller says.
	shops int
	// standby adds a second coordinator.
	standby bool
	hour    time.Duration
	play    func(*run)
}

var scripts = map[Kind]script{
	Months:   {2 * len(changes), true, time.Minute, (*run).months},
	Personal: {2, true, 2 * time.Second, (*run).personal},
	// With fewer shops, the active coordinator would hand over for the lack of one.
	Closures: {12, true, time.Minute, (*run).closures},
	Stops:    {3, true, time.Minute, (*run).stops},
	Rises:    {2, false, time.Minute, (*run).rises},
	Memory:   {0, false, time.Minute, (*run).memory},
}

// patience is how long anything may take. It is there to end a run that is stuck, not to judge speed.
const patience = 2 * time.Minute

const linkKbps = 20_000

var regions = []string{"north", "south"}

// A run is a fleet under test, and the record so far. Once its context has ended, its methods do nothing.
type run struct {
	ctx   context.Context
	abort context.CancelCauseFunc
	fleet *launch.Fleet
	http  *http.Client
	shops []*shop
	calendar

	mu     sync.Mutex
	record *Record
}

// errStuck ends a run whose fleet is at fault, and not the lab.
var errStuck = errors.New("the fleet is stuck")

// Run makes one run. Of the spec it takes the folder, the program, the seed, and the number of shops
// if the kind leaves that open. Without etcd there is no standby. An error means that the run could not be made.
func Run(ctx context.Context, kind Kind, given launch.Spec, withEtcd bool) (*Record, error) {
	script := scripts[kind]
	hour := []string{"--hour", script.hour.String()}
	spec := launch.Spec{
		Dir: given.Dir, Binary: given.Binary, Seed: given.Seed, Links: fmt.Sprint(linkKbps, "kbps/2ms"), Tokens: true, DirectDisks: true,
		BranchArgs: hour, CoordinatorArgs: append(hour, fmt.Sprint("--memory=", coordinatorBytes>>20)),
	}
	if script.standby && withEtcd {
		spec.Coordinators = 2
	}
	if script.shops == 0 {
		script.shops = given.Branches
	}
	record := &Record{Kind: kind, Seed: spec.Seed, Hour: script.hour, Regions: map[string]string{}}
	for i := range script.shops {
		name, region := fmt.Sprintf("shop%04d", i), regions[i/2%len(regions)]
		spec.Names, spec.Regions, record.Regions[name] = append(spec.Names, name), append(spec.Regions, region), region
	}
	fleet, err := launch.Start(ctx, spec)
	if err != nil {
		return nil, err
	}
	defer fleet.Stop()

	// On a connection that has been used before, Go would send a question again unasked.
	r := &run{fleet: fleet, calendar: record.calendar(), record: record, http: &http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}}}
	r.ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	for _, b := range fleet.Branches {
		r.shops = append(r.shops, &shop{run: r, Branch: b, rng: r.random(b.Name), numbered: map[string][]*Batch{}})
	}
	script.play(r)
	for _, s := range r.shops {
		s.measure()
	}
	for i := range fleet.Coordinators {
		r.measure(i)
	}
	if death := fleet.Err(); death != nil {
		record.Stuck = strings.TrimSpace(record.Stuck + "\n" + death.Error())
	}
	if err := context.Cause(r.ctx); !errors.Is(err, errStuck) {
		return record, err
	}
	return record, nil
}

func (r *run) write(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r.record)
}

// must aborts the run if a step that is the lab's own business failed.
func (r *run) must(err error) {
	if err != nil {
		r.abort(err)
	}
}

// await tries until there is no error. If that takes too long, the run is stuck.
func (r *run) await(what string, try func() error) {
	for began := time.Now(); r.ctx.Err() == nil; r.sleep(min(time.Since(began)/4+50*time.Millisecond, time.Second)) {
		err := try()
		if err == nil {
			return
		} else if time.Since(began) > patience && r.ctx.Err() == nil {
			r.write(func(record *Record) { record.Stuck = fmt.Sprintf("waiting for %s: %.400v", what, err) })
			r.abort(errStuck)
		}
	}
}

// sleep reports whether it slept to the end.
func (r *run) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
	}
	return r.ctx.Err() == nil
}

// act does something, and records when. An act that was cut short is not recorded.
func (r *run) act(a *Act, do func()) {
	a.Began = now()
	do()
	a.Ended = now()
	if r.ctx.Err() == nil {
		r.write(func(record *Record) { record.Acts = append(record.Acts, a) })
	}
}

// meanwhile does something again and again, until the function that it returns is called.
func (r *run) meanwhile(every time.Duration, do func()) (stop func()) {
	var doing sync.WaitGroup
	ctx, cancel := context.WithCancel(r.ctx)
	doing.Go(func() {
		for ctx.Err() == nil {
			do()
			select {
			case <-time.After(every):
			case <-ctx.Done():
			}
		}
	})
	return func() { cancel(); doing.Wait() }
}

// atOnce does something for each of a list, and waits for all.
func atOnce[T any](list []T, do func(T)) {
	var all sync.WaitGroup
	for _, each := range list {
		all.Go(func() { do(each) })
	}
	all.Wait()
}

// call makes one HTTP request, whose query is sent just as it is written. Headers are names and values in turn.
// The status is 0 if no whole reply came.
func (r *run) call(method, server, target, body string, headers ...string) (status int, reply string) {
	path, query, _ := strings.Cut(target, "?")
	request, err := http.NewRequestWithContext(r.ctx, method, server+path, strings.NewReader(body))
	if err != nil {
		r.abort(err)
		return 0, err.Error()
	}
	request.URL.RawQuery = query
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := r.http.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}

func failure(status int, reply string) error {
	if status == http.StatusOK {
		return nil
	}
	return fmt.Errorf("%d %s", status, reply)
}

// random gives each actor a stream of its own.
func (r *run) random(role string) *rand.Rand {
	var seed [32]byte
	copy(seed[:], fmt.Sprintf("%x %s", r.record.Seed, role))
	return rand.New(rand.NewChaCha8(seed))
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// now leaves out the monotonic reading, so that a saved record is judged just as a fresh one.
func now() time.Time { return time.Now().Round(0) }

func inQuery(t time.Time) string { return url.QueryEscape(t.UTC().Format(time.RFC3339)) }
