package check

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
)

// A site is one branch with its producers, through all of its lives.
type site struct {
	*checkRun
	*launch.Branch

	// busy is held by whoever is doing something to the branch, and guards the fields below.
	busy      sync.Mutex
	life      *Life // nil while no process is known to run
	lifeIndex int
	diedAt    time.Time
	silence   context.CancelFunc
	producing sync.WaitGroup
	// copy and backup describe the saved disks, as the start of a life on them.
	copy, backup Life
	// lostDisk is set once the branch has been given a disk other than its own.
	lostDisk bool
	// added is set once the branch has been restarted with the added counters.
	added bool

	// acked is the highest batch of each producer that was ever acknowledged.
	acked [named]atomic.Uint64
	// replaying counts the producers that have yet to replay, rush, and get a new batch into this life.
	replaying atomic.Int32
	// hurry makes the producers send without rest, so that a kill finds batches under way.
	hurry atomic.Bool
}

// open takes over a branch that has just been launched. It returns once every
// producer is known to it and there are disks to go back to.
func (s *site) open(ctx context.Context) {
	s.adopt(ctx, &Life{Origin: fromNothing, Started: now()})
	if !s.awaitReplay(ctx, 0) {
		s.stuck(ctx, fmt.Errorf("%s takes no updates", s.Name))
		return
	}
	s.takeCopy()
	s.takeBackup(ctx)
}

// start starts the branch on the disk that life describes, which is in place.
func (s *site) start(ctx context.Context, life Life, args ...string) {
	s.adopt(ctx, s.launch(life, args...))
}

// launch starts the process, but sends it nothing.
func (s *site) launch(life Life, args ...string) *Life {
	s.lostDisk = s.lostDisk || life.Origin != fromOwnDisk
	life.Started = now()
	s.must(s.Start(slices.Concat(skewArgs(life.Skew), s.counterArgs(), args)...))
	return &life
}

func (s *site) adopt(ctx context.Context, life *Life) {
	index, ok := s.greet(ctx, s.Branch, life)
	if !ok {
		return
	}
	s.life, s.lifeIndex = life, index
	ctx, s.silence = context.WithCancel(ctx)
	s.startProducers(ctx)
}

// greet asks a new process what it has, before any producer can change that, and records the life.
func (s *site) greet(ctx context.Context, process *launch.Branch, life *Life) (index int, ok bool) {
	if err := process.WaitReady(ctx); err != nil {
		s.stuck(ctx, fmt.Errorf("after a start (%s): %w", life.Origin, err))
		return 0, false
	}
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	life.Branch = s.Index
	for p := range anonymous {
		var progress Post
		status, reply := s.call(limited, http.MethodGet, process.URL+"/v1/producers/"+producerName(p), "", "")
		if status != http.StatusOK || json.Unmarshal(reply, &progress) != nil || progress.Expected == 0 {
			s.stuck(ctx, fmt.Errorf("%s does not say how far a producer has got: %d %s", s.Name, status, reply))
			return 0, false
		}
		life.Base[p] = progress.Expected - 1
	}
	greeting := s.post(limited, process.URL, Post{Producer: greeter, Number: 1, Newest: true})
	if greeting.Status != http.StatusOK {
		s.stuck(ctx, fmt.Errorf("%s is ready but takes no batch: %+v", s.Name, greeting))
		return 0, false
	}
	life.Posts, life.Epoch, life.BaseSeq = []Post{greeting}, greeting.Epoch, greeting.Seq
	if !greeting.Duplicate {
		life.BaseSeq--
	}
	life.Base[anonymous] = life.BaseSeq - min(life.BaseSeq, life.Base.seq())
	s.write(func(record *Record) {
		index, record.Lives = len(record.Lives), append(record.Lives, life)
	})
	return index, true
}

// kill ends the present life in the middle of a burst of batches.
func (s *site) kill(ctx context.Context) {
	if s.life == nil {
		s.Kill()
		return
	}
	s.hurry.Store(true)
	sleep(ctx, 150*time.Millisecond)
	s.bury(ctx, s.Branch, s.life)
	s.hurry.Store(false)
	s.silence()
	s.producing.Wait()
	s.life, s.diedAt = nil, now()
}

var readsMetric = regexp.MustCompile(`(?m)^treetop_branch_reads_total\{round="(\w+)"\} (\S+)$`)
var keysMetrics = regexp.MustCompile(`(?s)\ntreetop_store_keys (\S+)\n.*\ntreetop_store_memory_keys (\S+)`)

// bury kills a process, after asking it what it saw of the coordinators' rounds.
func (s *site) bury(ctx context.Context, process *launch.Branch, life *Life) {
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, metrics := s.call(limited, http.MethodGet, process.URL+"/metrics", "", "")
	life.Reads = map[string]float64{}
	for _, match := range readsMetric.FindAllStringSubmatch(string(metrics), -1) {
		life.Reads[match[1]], _ = strconv.ParseFloat(match[2], 64)
	}
	if match := keysMetrics.FindStringSubmatch(string(metrics)); match != nil {
		all, _ := strconv.ParseFloat(match[1], 64)
		inMemory, _ := strconv.ParseFloat(match[2], 64)
		life.KeysOnDisk = all - inMemory
	}
	if err := process.Err(); err != nil {
		s.stuck(ctx, err)
	}
	process.Kill()
	life.Ended = now()
}

// ownDisk describes a start on the disk that the last life died on.
func (s *site) ownDisk() Life {
	return Life{Origin: fromOwnDisk, Parent: s.lifeIndex, CopiedAt: s.diedAt}
}

func (s *site) saved(what string) string { return filepath.Join(s.fleet.Dir, "data", s.Name+"+"+what) }

// takeCopy copies the disk of the running branch at one instant, as a hypervisor would.
func (s *site) takeCopy() {
	s.copy = Life{Origin: fromCopy, Parent: s.lifeIndex, CopiedAt: now()}
	s.Pause()
	s.must(s.SaveData(s.saved("copy")))
	s.Resume()
}

func (s *site) takeBackup(ctx context.Context) {
	began := now()
	status, reply := s.call(ctx, http.MethodGet, s.URL+"/v1/backup", "", "")
	if status != http.StatusOK {
		s.stuck(ctx, fmt.Errorf("%s gives no backup: %d %.200s", s.Name, status, reply))
		return
	}
	s.backup = Life{Origin: fromBackup, Parent: s.lifeIndex, CopiedAt: began}
	s.must(os.WriteFile(s.saved("backup"), reply, 0o600))
}

func (s *site) restoreBackup(ctx context.Context) {
	s.must(s.Wipe())
	out, err := exec.CommandContext(ctx, s.fleet.Binary, "restore", "--no-new-producers", "--data", s.Dir, s.saved("backup")).CombinedOutput()
	if err != nil {
		s.stuck(ctx, fmt.Errorf("restoring %s: %w: %s", s.Name, err, out))
	}
}

func skewArgs(skew time.Duration) []string {
	if skew == 0 {
		return nil
	}
	return []string{"--clock-offset=" + skew.String()}
}
