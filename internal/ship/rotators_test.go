package ship

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// This tries the combinations that the usual 20 leave out. It is off because it takes about four minutes of CPU (journal 54). Turn it on after
// a change to how files are recognised. How many more bugs it finds was not measured.
var matrix = flag.Bool("matrix", false, "have TestRealLogrotate try every combination of options, and not a sample")

// logrotateOptions are all that change what becomes of a log's bytes or of its name. A rotation has one from each row.
var logrotateOptions = [][]string{
	{"create", "nocreate", "copytruncate", "copy", "renamecopy"},
	{"nocompress", "compress", "compress;delaycompress", "compress;compressext .packed"},
	{"start 1", "start 0", "dateext;dateformat -%Y%m%d%H"},
	{"", "extension .log", "addextension .old"},
	{"noolddir", "olddir old;createolddir"},
	{"rotate 0", "rotate 2", "rotate 20"},
	{"noshred", "shred"},
	{"# the writer appends", "# the writer does not append"},
	{"# plain lines", "# hostile lines", "# each file has a header"},
}

const fileHeader = "#Fields: n key bytes\n"

// A trial is a seeded schedule of writes, polls, crashes and restores beside a real rotating program.
// The seed does not fix how the two processes interleave.
type trial struct {
	*world
	*rand.Rand
	crashes, restores bool
	// mayBeLost holds the keys of lines that were written at a moment when rotation itself can drop them.
	mayBeLost []string
	// poll is the world's, or that of a model that watches it.
	poll func() error
}

func newTrial(t *testing.T, seed uint64) *trial {
	r := &trial{world: newWorld(t), Rand: rand.New(rand.NewPCG(seed, 0)), crashes: true}
	// A batch with such a line cannot be made again, so a crash before it is delivered would be a loss.
	r.during = func() bool { return r.crashes && r.mayBeLost == nil && r.IntN(10) == 0 }
	r.poll = r.world.poll
	return r
}

// someLines returns whole lines, fewer bytes than a pipe takes in one piece.
func (r *trial) someLines() (text string) {
	for range 1 + r.IntN(1<<r.IntN(5)) {
		text += r.line(fmt.Sprint("/", r.lines), 1+r.Uint64N(1<<30), r.IntN(200))
	}
	return text
}

// step lets the shipper poll, or kills it, or rolls the branch back. No line may ever count twice.
func (r *trial) step() {
	r.t.Helper()
	switch n := r.IntN(20); {
	case n < 2 && r.crashes:
		r.stop()
	case n == 2 && r.restores:
		r.restore(r.IntN(len(r.applied) + 1))
	default:
		if err := r.poll(); errors.As(err, new(refusal)) || errors.As(err, new(outboxError)) || errors.As(err, new(*doubt)) {
			r.must(err)
		}
	}
	for key, n := range r.counted() {
		if n > r.want[key] {
			r.t.Fatalf("%s has counted %d, of %d written\n%s", key, n, r.want[key], &r.log)
		}
	}
}

func (r *trial) catchUp() {
	r.t.Helper()
	crashes := r.crashes
	r.crashes = false
	r.must(r.poll())
	counted := r.counted()
	for _, key := range r.mayBeLost {
		if counted[key] == 0 {
			delete(r.want, key)
		}
	}
	r.must(r.poll())
	r.expectCounted()
	r.crashes = crashes
}

func TestRealLogrotate(t *testing.T) {
	logrotate, seed := launchtest.Need(t, "logrotate"), pickSeed()
	combinations := [][]string{nil}
	for _, row := range logrotateOptions {
		var longer [][]string
		for _, combination := range combinations {
			for _, option := range row {
				longer = append(longer, append([]string{option}, combination...))
			}
		}
		combinations = longer
	}
	order := rand.New(rand.NewPCG(seed, 0)).Perm(len(combinations))
	if !*matrix {
		order = order[:20]
	}
	for _, i := range order {
		t.Run(fmt.Sprintf("seed=%d/combination=%d", seed, i), func(t *testing.T) {
			t.Parallel()
			t.Log(strings.Join(combinations[i], "; "))
			playLogrotate(newTrial(t, seed<<16+uint64(i)), logrotate, strings.ReplaceAll(strings.Join(combinations[i], ";"), ";", "\n"))
		})
	}
}

func playLogrotate(r *trial, logrotate, options string) {
	has := func(option string) bool { return strings.Contains("\n"+options+"\n", "\n"+option+"\n") }
	dir := filepath.Dir(r.config.Log)
	conf := filepath.Join(dir, "logrotate.conf")
	r.must(os.WriteFile(conf, fmt.Appendf(nil, "%s {\n%s\n}\n", r.config.Log, options), 0o600))
	if has("olddir old") {
		r.config.Rotated = []string{"old/*", "access.log.tmp"}
	} else if has("addextension .old") || has("compressext .packed") {
		r.config.Rotated = []string{"access*"}
	}
	var keeps int
	_, _ = fmt.Sscanf(options[strings.Index(options, "rotate "):], "rotate %d", &keeps)
	renames := !has("copy") && !has("copytruncate")
	// With other options, logrotate itself loses the lines that are written while it runs.
	lossless := has("copy") || (has("create") || has("nocreate")) && keeps > 0 && (has("nocompress") || has("delaycompress"))
	writesMeanwhile := lossless || r.IntN(3) == 0
	r.restores = keeps == 20 && lossless == writesMeanwhile
	reopen := func() {
		flags := os.O_WRONLY | os.O_CREATE
		if has("# the writer appends") {
			flags |= os.O_APPEND
		}
		r.must(r.closeWriter())
		var err error
		r.writer, err = os.OpenFile(r.config.Log, flags, 0o600)
		r.must(err)
	}
	reopen()
	if has("# hostile lines") {
		r.beHostile(hostileTexts[r.IntN(len(hostileTexts))], hostileTexts[r.IntN(len(hostileTexts))])
	}

	model := &alarmModel{world: r.world, has: has, keeps: keeps, lossy: writesMeanwhile && !lossless}
	if keeps > 0 {
		r.poll = model.poll
	}

	var behind int // rotations since the shipper was last known to have everything
	for day := range 6 {
		if has("# each file has a header") && (day == 0 || !has("copy")) {
			r.write(fileHeader)
			r.step()
		}
		for range r.IntN(6) {
			text := r.someLines()
			cut := r.IntN(len(text))
			for _, part := range []string{text[:cut], text[cut:]} {
				r.write(part)
				if r.IntN(3) == 0 {
					r.step()
				}
			}
		}
		if behind >= keeps {
			r.catchUp()
			behind = 0
		}
		// With no rotated file, only a shipper that stays up can read the last lines.
		staysUp := keeps == 0 && renames && !has("shred")
		r.crashes = !staysUp
		if staysUp {
			r.write(r.someLines())
		}

		var output bytes.Buffer
		cmd := exec.Command(logrotate, "--force", "--state", filepath.Join(dir, "state"), conf)
		cmd.Env = append(os.Environ(), fmt.Sprint("TZ=ZZZ+", 12-day)) // so that each date is new
		cmd.Stdout, cmd.Stderr = &output, &output
		model.rotating, model.outgoing = true, sight(r.config.Log)
		r.must(cmd.Start())
		done := make(chan error, 1)
		go func() { done <- cmd.Wait() }()
		for steps := r.IntN(3) * 50; steps > 0 && len(done) == 0; steps-- {
			if writesMeanwhile && r.IntN(4) == 0 {
				key := fmt.Sprint("/", r.lines)
				r.write(r.line(key, 1, r.IntN(200)))
				if !lossless {
					r.mayBeLost = append(r.mayBeLost, key)
				}
			}
			r.step()
		}
		// With rotate 0, logrotate 3.21 makes no copy, and then complains that it cannot compress it.
		if err := <-done; err != nil && (keeps > 0 || !strings.Contains(output.String(), "for compression: No such file")) {
			r.t.Fatalf("logrotate: %v\n%s", err, &output)
		}
		behind++
		model.day, model.rotating = day+1, false
		if renames {
			reopen()
		}
	}
	r.catchUp()
	// A stretch does vanish if its very first line came between copytruncate's copy and its truncation.
	vanished := model.alarms
	for _, c := range r.ship.outbox.cursors {
		first, _, _ := strings.Cut(strings.TrimPrefix(string(c.Head), fileHeader), "\n")
		startsWith := func(key string) bool { return strings.Contains(first, " "+key+" ") }
		if c.Inode != 0 && !c.Rotated && !c.MissedSince.IsZero() && slices.ContainsFunc(r.mayBeLost, startsWith) {
			vanished++
		}
	}
	if keeps > 0 && strings.Count(r.log.String(), "vanished") != vanished {
		r.t.Errorf("%d files vanished, but the shipper said:\n%s", vanished, &r.log)
	}
	if keeps > 0 && r.mayBeLost == nil && strings.Contains(r.log.String(), "its lines are uncounted") {
		r.t.Errorf("no line was lost, but the shipper said:\n%s", &r.log)
	}
	if r.restores {
		r.restore(0)
		r.catchUp()
	}
}

// These programs read the log from a pipe, and start a new file each second or at a size.
func TestRealPipedLoggers(t *testing.T) {
	seed := pickSeed()
	for i, c := range []struct{ command, rotated string }{
		{"cronolog --symlink access.log access.log.%Y-%m-%dT%H%M%S", ""},
		{"cronolog --hardlink access.log access-%Y%m%d%H%M%S.log", ""},
		{"cronolog access.log.%Y%m%d%H%M%S", ""},
		{"cronolog --symlink access.log %H/%M/%S/access.log", "*/*/*/access.log"},
		{"rotatelogs -L access.log access.log 1", ""},
		{"rotatelogs -f -c access.%Y-%m-%d-%H_%M_%S.log 1", ""},
		{"rotatelogs -L access.log access.log.%Y%m%d%H%M%S 4K", ""},
		{"rotatelogs -n 4 access.log 4K", ""},
		{"rotatelogs -n 4 -L access.log ring 4K", "ring*"},
	} {
		t.Run(fmt.Sprintf("seed=%d/%d", seed, i), func(t *testing.T) {
			t.Parallel()
			t.Log(c.command)
			words, r := strings.Fields(c.command), newTrial(t, seed<<16+uint64(i))
			ring := words[1] == "-n" // it overwrites its oldest file
			r.config.Rotated, r.restores = strings.Fields(c.rotated), !ring
			r.must(os.Remove(r.config.Log))
			cmd := exec.Command(launchtest.Need(t, words[0]), words[1:]...)
			cmd.Dir = filepath.Dir(r.config.Log)
			pipe, err := cmd.StdinPipe()
			r.must(err)
			r.must(cmd.Start())
			defer func() { pipe.Close(); _ = cmd.Wait() }()
			awaitAll := func() {
				for deadline := time.Now().Add(time.Minute); !maps.Equal(r.counted(), r.want) && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
					r.step()
				}
			}
			for round := range 60 {
				_, err := pipe.Write([]byte(r.someLines()))
				r.must(err)
				r.step()
				if ring && round%3 == 2 {
					awaitAll()
				}
				time.Sleep(time.Duration(r.IntN(80)) * time.Millisecond)
			}
			r.must(pipe.Close())
			_ = cmd.Wait() // cronolog's status at the end of its input is 3
			r.catchUp()
			if n := len(r.ship.outbox.cursors); n < 2 {
				t.Errorf("the log had %d stretches, so it was never rotated", n)
			}
		})
	}
}
