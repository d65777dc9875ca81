// Package check holds a running fleet to Treetop's promises, from outside.
//
// [Run] sends updates and asks questions while it kills, pauses, cuts off, wipes,
// rolls back and clones the nodes, and writes down all that was sent and all that
// came back. [Judge] then reads that [Record] alone. It works out from the
// acknowledgements which batches each named snapshot holds, recounts every answer
// from those batches by brute force, and compares the times of things.
//
// The package is written from docs/reference/promises.md, and uses only the public HTTP
// interface and command line. It must share no code with the nodes: a mistake
// made in both places would cancel out.
package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/sys/adminsocket"
)

// patience is how long anything may take that no fault is holding up. It is
// there to end a run that is stuck, not to judge speed.
const patience = 2 * time.Minute

// A Config says what fleet to check, and for how long.
type Config struct {
	// Fleet must run whole on this machine. Its Seed also seeds the traffic and the faults.
	Fleet launch.Spec
	// The faults go on until there have been this many of them, and of answers.
	Faults, Answers int
	// Kinds are the faults to draw from. Nil means all but the sequences.
	Kinds []Kind
	// Sequences adds those to the faults.
	Sequences bool
	// Hour is the length of the fleet's hour. 0: ShortHour.
	Hour time.Duration
	// Forgetful gives the fleet a retention, so that branches forget keys.
	Forgetful bool
	// Full has every branch reach its key limit with its first batch, and lets the others overflow.
	Full bool
	// Spaces has every update count in a second key space too, which half of the questions are about.
	Spaces bool
	// Rogue makes the last branch one that has been taken over, for the whole run.
	Rogue bool
	// Crowds adds larger bursts of questions than the dashboard's, and at times more than a coordinator admits.
	Crowds bool
	// Closures has branches marked as closed for a while, beside the faults.
	Closures bool
	// Proxy puts an HTTP proxy in the way of the branches' TCP, which at times ends their tunnels.
	Proxy  bool
	Logger *slog.Logger
}

// Validate says what is wrong with the configuration, if anything.
func (c Config) Validate() error {
	if c.Fleet.Branches < 4 || len(c.Fleet.Run) > 0 || len(c.Fleet.CoordinatorsAt) > 0 {
		return errors.New("the check needs at least 4 branches, and a whole fleet on loopback: leave out --coordinators-at")
	}
	if c.Hour != 0 && (c.Hour < ShortHour || c.Hour%time.Second != 0) {
		return fmt.Errorf("--hour must be whole seconds, and at least %v", ShortHour)
	}
	if c.Full && c.Forgetful {
		return errors.New("a branch that forgets keys does not stay full: leave out --full or --forgetful")
	}
	if c.Full && c.Spaces {
		return errors.New("only objects have a key limit: leave out --full or --spaces")
	}
	if used, _ := os.ReadDir(c.Fleet.Dir); len(used) > 0 {
		return errors.New("the check must see every batch that the fleet has ever had: give an empty --dir")
	}
	return c.Fleet.Validate()
}

// draws reports whether the run is to have faults of some kind.
func (c Config) draws(kind Kind) bool {
	if slices.Contains(sequences, kind) {
		return c.Sequences || slices.Contains(c.Kinds, kind)
	}
	return c.Kinds == nil || slices.Contains(c.Kinds, kind)
}

// A checkRun is a fleet under test, and the record so far.
type checkRun struct {
	Config
	calendar Calendar
	fleet    *launch.Fleet
	traffic  *traffic
	http     *http.Client
	// clients has one for each coordinator, and one for anyCoordinator. Those for crowds do not wait for a busy one.
	clients, crowdClients map[int]*client.Client
	sites                 []*site
	// rogue is one of the sites, or nil.
	rogue *site
	// coordinatorsBusy is held by whoever is doing something to a coordinator, so that the others are always sound.
	coordinators     []*server
	coordinatorsBusy sync.Mutex
	// fileEdits counts the edits of the roster file, under coordinatorsBusy.
	fileEdits int
	// etcd is nil with a lone coordinator. etcdBusy is held by whoever is doing something to it, and is taken after coordinatorsBusy.
	etcd     *server
	etcdBusy sync.Mutex
	// proxy is nil without Config.Proxy.
	proxy *proxy
	// storming is set while faults may be made.
	storming atomic.Bool
	// abort ends the run when the lab itself fails, which says nothing of the promises.
	abort context.CancelCauseFunc

	mu      sync.Mutex
	record  *Record
	answers int
}

// Run starts a fleet, puts it through faults under load, lets it recover, and
// returns what the clients saw. An error means that the run could not be made.
func Run(ctx context.Context, config Config) (*Record, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	spec, calendar := config.Fleet, Calendar{cmp.Or(config.Hour, ShortHour)}
	settings := []string{"--hour", calendar.Hour.String(), counterFlag(counters[:firstCounters])}
	if config.Forgetful {
		settings = append(settings, "--retention", calendar.retention().String())
	}
	if !config.draws(addCounters) {
		settings = append(settings, counterFlag(counters[firstCounters:]))
	}
	spec.BranchArgs, spec.CoordinatorArgs = slices.Concat(spec.BranchArgs, settings), slices.Concat(spec.CoordinatorArgs, settings)
	if config.Full {
		spec.BranchArgs = append(spec.BranchArgs, "--key-limit=1")
	}
	standing, err := writeStanding()
	if err != nil {
		return nil, err
	}
	defer os.Remove(standing)
	spec.CoordinatorArgs = append(spec.CoordinatorArgs, "--standing", standing, "--standing-every", standingEvery.String())
	spec.TCP = config.draws(noUDP)
	spec.Tokens = spec.Coordinators > 1
	if spec.Coordinators > 1 && config.draws(election) {
		spec.EtcdMembers = 3
	}
	var proxy *proxy
	if config.Proxy {
		proxy = startProxy()
		defer proxy.Close()
		spec.Proxy = proxy.URL
	}
	fleet, err := launch.Start(ctx, spec)
	if err != nil {
		return nil, err
	}
	defer fleet.Stop()

	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	connections := &http.Transport{MaxIdleConnsPerHost: 32}
	r := &checkRun{
		Config: config, calendar: calendar, fleet: fleet, proxy: proxy, traffic: newTraffic(spec.Seed, len(fleet.Branches)), abort: abort,
		http:    &http.Client{Transport: bearer{adminsocket.Follow(connections), fleet}},
		clients: map[int]*client.Client{}, crowdClients: map[int]*client.Client{},
		record: &Record{Seed: spec.Seed, Calendar: calendar, Forgetful: config.Forgetful, Full: config.Full, Spaces: config.Spaces, Coordinators: len(fleet.Coordinators)},
	}
	r.traffic.spaces = config.Spaces
	if config.Full {
		r.traffic.fill()
	}
	r.Logger = cmp.Or(r.Logger, slog.New(slog.DiscardHandler))
	defer connections.CloseIdleConnections()
	for c := anyCoordinator; c < len(fleet.Coordinators); c++ {
		servers := client.Config{Servers: fleet.CoordinatorURLs, Transport: r.http.Transport, Patience: patience}
		if c != anyCoordinator {
			servers.Servers, servers.Transport = servers.Servers[c:c+1], unforgiving{servers.Transport}
		} else {
			servers.Transport = failingOver{servers.Transport, r.killsAt}
		}
		r.clients[c], err = client.New(servers)
		if err != nil {
			return nil, err
		}
		servers.Transport = impatient{servers.Transport}
		r.crowdClients[c], err = client.New(servers)
		if err != nil {
			return nil, err
		}
	}
	for _, b := range fleet.Branches {
		r.record.Branches = append(r.record.Branches, b.Name)
		r.sites = append(r.sites, &site{checkRun: r, Branch: b})
		if !r.draws(addCounters) {
			r.traffic.added[b.Index] = Progress{1, 1, 1}
		}
	}
	r.record.Added = r.traffic.added
	for i, c := range fleet.Coordinators {
		r.coordinators = append(r.coordinators, &server{checkRun: r, node: node{coordinatorPart, i}, program: c.Process, dir: c.Dir})
	}
	if e := fleet.Etcd; e != nil {
		r.etcd = &server{checkRun: r, node: node{etcdPart, 0}, program: etcdMembers(fleet.EtcdMembers), dir: e.Dir}
	}

	stopRelays, err := r.startRelays(ctx)
	defer stopRelays()
	if err != nil {
		return nil, err
	}
	r.eachSite(func(s *site) { s.open(ctx) })
	admin, stopAdmin := context.WithCancel(ctx)
	var background sync.WaitGroup
	if r.Rogue {
		r.rogue = r.sites[len(r.sites)-1]
		r.record.Rogue = r.rogue.Name
		r.rogue.busy.Lock() // no other fault is done to it
		background.Go(func() { r.rogue.takeOver(ctx, admin.Done()) })
	}
	background.Go(func() { r.administer(admin) })
	var askers sync.WaitGroup
	questions, dropQuestions := context.WithCancel(ctx)
	defer dropQuestions()
	r.storm(ctx, questions, &askers)
	r.Logger.Info("the faults are over; waiting for exact answers")
	recovered := r.sound() && r.recover(ctx)
	// Questions that were open when the faults ended are judged like any other, unless the run has failed already.
	if !recovered {
		dropQuestions()
	}
	askers.Wait()
	stopAdmin()
	background.Wait()
	if recovered {
		r.askRareKinds(ctx)
		r.timeRounds(ctx)
	}
	// One more restart shows whether the last acknowledgements were kept.
	r.eachSite(func(s *site) {
		s.kill(ctx)
		if recovered {
			s.start(ctx, s.ownDisk())
			s.kill(ctx)
		}
	})
	if proxy != nil {
		r.record.Tunnels = int(proxy.carried.Load())
	}
	return r.record, context.Cause(ctx)
}

// storm runs the askers and the faults until there have been enough of both.
// It leaves open questions running in askers, until questions ends, so that they give the recovery no more time.
func (r *checkRun) storm(ctx, questions context.Context, askers *sync.WaitGroup) {
	over := make(chan struct{})
	var faults sync.WaitGroup
	// A flap or a region's outage is one fault here, and many in the record.
	var strikes atomic.Int64
	r.storming.Store(true)
	if r.draws(addCounters) {
		faults.Go(func() { r.addCounters(ctx, r.random("counters", 0)) })
	}
	for i, worker := range r.troublemakers() {
		faults.Go(func() { worker.run(ctx, r.random("faults", i), over, &strikes) })
	}
	faults.Go(func() { r.changeFirewalls(ctx, over, &strikes) })
	if r.Closures {
		faults.Go(func() { r.keepClosing(ctx, over) })
	}
	if r.Proxy {
		faults.Go(func() { r.keepResetting(ctx, over) })
	}
	// These have their own random numbers, and count towards the run's faults only if it has no others.
	mirrorFaults := slices.DeleteFunc([]Kind{staleMirror, damagedMirror, splitMirror}, func(k Kind) bool { return !r.draws(k) })
	if len(r.coordinators) > 1 && len(mirrorFaults) > 0 {
		counted := new(atomic.Int64)
		if len(r.troublemakers()) == 0 {
			counted = &strikes
		}
		faults.Go(func() {
			troublemaker{mirrorFaults, 8 * time.Second, r.strikeMirror}.run(ctx, r.random("mirror", 0), over, counted)
		})
	}
	asking, stopAsking := context.WithCancel(ctx)
	defer stopAsking()
	for i := range max(6, len(r.sites)/2) {
		askers.Go(func() { r.keepAsking(asking, questions, r.random("asker", i)) })
	}
	if r.Crowds {
		askers.Go(func() { r.keepCrowding(asking, questions, r.random("crowds", 0)) })
	}
	askers.Go(func() { r.keepRefreshing(asking, questions, r.random("dashboard", 0)) })
	askers.Go(func() { r.keepOverstepping(asking) })
	askers.Go(func() { r.keepScraping(asking, questions, r.random("scraper", 0)) })
	for tick := 1; sleep(ctx, time.Second) && r.sound(); tick++ {
		r.mu.Lock()
		struck, answers := int(strikes.Load()), r.answers
		r.mu.Unlock()
		if struck >= r.Faults && answers >= r.Answers {
			break
		}
		if tick%15 == 0 {
			r.Logger.Info("checking", "faults", struck, "answers", answers)
		}
	}
	close(over)
	r.storming.Store(false)
	faults.Wait()
}

// recover reports whether every coordinator comes to give exact answers again:
// by both plans, for groups, for windows that begin now, and to a standing question.
func (r *checkRun) recover(ctx context.Context) bool {
	questions := []func() *Exchange{
		func() *Exchange { return topTen(client.Question{Where: r.honest()}) },
		func() *Exchange { return topTen(client.Question{Where: r.honest(), Plan: "tput", Wait: patience / 2}) },
		func() *Exchange {
			return topTen(client.Question{Where: r.honest(), Prefix: "/tree/", Depth: 2, Suffix: []string{".js"}})
		},
		// A filter's text seldom reaches into the prefix by chance.
		func() *Exchange {
			return topTen(client.Question{Where: r.honest(), Prefix: "/tree/", Exclude: []string{"e/a"}})
		},
		func() *Exchange { return topTen(client.Question{Where: r.steady(), Since: r.calendar.hoursAgo(1)}) },
		func() *Exchange { return topTen(client.Question{Where: r.steady(), Last: r.calendar.step()}) },
	}
	if r.rogue == nil {
		questions = append(questions, func() *Exchange { return standingQuestions[0].at(0) })
	}
	for c := range r.fleet.Coordinators {
		for _, question := range questions {
			if !r.awaitExact(ctx, c, question) {
				return false
			}
		}
	}
	return true
}

// askRareKinds asks for a history and a comparison. A short run draws only a few of each, and a
// fault may fail them all.
func (r *checkRun) askRareKinds(ctx context.Context) {
	history := topTen(client.Question{Where: r.honest()})
	history.Key, history.Period, history.Points = r.traffic.someKey(r.random("history", 0)), client.Hour, 3
	r.ask(ctx, history)
	step := r.calendar.step()
	r.ask(ctx, topTen(client.Question{Where: r.honest(), Last: step, Compare: step, Widen: true}))
}

// steady selects the honest branches whose clocks are never wrong.
func (r *checkRun) steady() (where []string) {
	for _, s := range r.sites {
		if !takesWrongClock(s.Index) && s != r.rogue {
			where = append(where, "name="+s.Name)
		}
	}
	return where
}

// honest selects every branch but the rogue.
func (r *checkRun) honest() (where []string) {
	for _, s := range r.sites {
		if r.rogue != nil && s != r.rogue {
			where = append(where, "name="+s.Name)
		}
	}
	return where
}

func topTen(q client.Question) *Exchange {
	q.By, q.K = counters[1], 10
	return &Exchange{Question: q}
}

func (r *checkRun) awaitExact(ctx context.Context, coordinator int, question func() *Exchange) bool {
	for deadline := time.Now().Add(patience); ; {
		x := question()
		x.Coordinator = coordinator
		i := r.ask(ctx, x)
		switch {
		case x.allAnswered():
			return true
		case !sleep(ctx, 250*time.Millisecond):
			return false
		case time.Now().After(deadline):
			r.stuck(ctx, fmt.Errorf("%v after the last fault, exchange %d (%s) %s", patience, i, x, x.outcome()))
			return false
		}
	}
}

// stuck records that the fleet did not get over a fault, which ends the run.
func (r *checkRun) stuck(ctx context.Context, why error) {
	if ctx.Err() == nil {
		r.write(func(record *Record) { record.Stuck = append(record.Stuck, why.Error()) })
	}
}

// sound reports whether nothing is stuck, and no node has died of itself.
func (r *checkRun) sound() (sound bool) {
	death := r.fleet.Err()
	r.write(func(record *Record) {
		if death != nil && len(record.Stuck) == 0 {
			record.Stuck = append(record.Stuck, death.Error())
		}
		sound = len(record.Stuck) == 0
	})
	return sound
}

// must aborts the run if a step that is the lab's own business failed.
func (r *checkRun) must(err error) {
	if err != nil {
		r.abort(err)
	}
}

func (r *checkRun) write(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r.record)
}

func (r *checkRun) eachSite(do func(*site)) {
	var all sync.WaitGroup
	for _, s := range r.sites {
		all.Go(func() { do(s) })
	}
	all.Wait()
}

// random gives each actor a stream of its own.
func (r *checkRun) random(role string, index int) *rand.Rand {
	var seed [32]byte
	copy(seed[:], fmt.Sprintf("%x %x %s", r.Fleet.Seed, index, role))
	return rand.New(rand.NewChaCha8(seed))
}

// call makes one HTTP request. Headers are names and values in turn. The status is 0 if no whole reply came.
func (r *checkRun) call(ctx context.Context, method, url, contentType, body string, headers ...string) (status int, reply []byte) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		r.abort(err)
		return 0, nil
	}
	if contentType != "" {
		request.Header.Set("Content-Type", contentType)
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	if r.Full {
		request.Header.Set(overflowHeader, "true")
	}
	response, err := r.http.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	if err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, reply
}

// now leaves out the monotonic reading, so that a saved record is judged just as a fresh one.
func now() time.Time { return time.Now().Round(0) }

// sleep reports whether it slept to the end.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func upTo(rng *rand.Rand, d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }
