//go:build e2e

package ship

import (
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

// logrotateOptions are all that change what becomes of a log's bytes or of its name. A rotation has one from each row.
var logrotateOptions = [][]string{
	{"create", "nocreate", "copytruncate", "copy", "renamecopy"},
	{"nocompress", "compress", "compress\ndelaycompress", "compress\ncompressext .packed"},
	{"start 1", "start 0", "dateext\ndateformat -%Y%m%d%H"},
	{"", "extension .log", "addextension .old"},
	{"noolddir", "olddir old\ncreateolddir"},
	{"rotate 0", "rotate 2", "rotate 20"},
	{"noshred", "noshred", "shred"},
	{"# the shipper runs", "# the shipper runs", "# the shipper is killed"},
}

// A running shipper has every line and no gap unless logrotate destroys the file that it reads.
// In any case no line counts twice, and none is lost without a gap.
func TestRealLogrotate(t *testing.T) {
	t.Parallel()
	logrotate := launchtest.Need(t, "logrotate")
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var options []string
		for _, row := range logrotateOptions {
			options = append(options, row[random.IntN(len(row))])
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			t.Logf("%q", options)
			playLogrotate(newWorld(t), random, logrotate, options)
		})
	}
}

func playLogrotate(w *world, random *rand.Rand, logrotate string, options []string) {
	has := func(option string) bool {
		return slices.Contains(strings.Split(strings.Join(options, "\n"), "\n"), option)
	}
	dir := filepath.Dir(w.config.Log)
	conf := filepath.Join(dir, "logrotate.conf")
	w.must(os.WriteFile(conf, fmt.Appendf(nil, "%s {\n%s\n}\n", w.config.Log, strings.Join(options, "\n")), 0o600))
	w.noLease = random.IntN(2) == 0
	if has("olddir old") {
		w.config.Rotated = []string{"old/*", "access.log.tmp"}
	} else if has("addextension .old") || has("compressext .packed") {
		w.config.Rotated = []string{"access*"}
	}
	step := func() {
		w.serve(fmt.Sprint("/", len(w.want)), 1+random.IntN(5))
		if has("# the shipper is killed") && random.IntN(3) == 0 {
			w.kill()
		} else if err := w.poll(); isFinal(err) {
			w.must(err)
		}
	}
	w.serve("/first", 3)
	w.expectExact()
	for day := range 5 {
		var output strings.Builder
		cmd := exec.Command(logrotate, "--force", "--state", filepath.Join(dir, "state"), conf)
		cmd.Env, cmd.Stderr = append(os.Environ(), fmt.Sprint("TZ=ZZZ+", 12-day)), &output // so that each date is new
		done := make(chan error, 1)
		go func() { done <- cmd.Run() }()
		for steps := random.IntN(3) * 15; steps > 0 && len(done) == 0; steps-- {
			step()
		}
		// With rotate 0, logrotate 3.21 makes no copy, and then complains that it cannot compress it.
		if err := <-done; err != nil && !has("rotate 0") {
			w.t.Fatalf("logrotate: %v\n%s", err, &output)
		}
		w.reopen()
		step()
	}
	w.must(w.poll())
	w.expectNoneTwice()
	if len(w.gaps()) == 0 || has("# the shipper runs") && !has("copytruncate") && !has("shred") {
		w.expectExact()
	}
}

// A pipedLogger reads the log from a pipe, and starts a new file each second or at a size.
type pipedLogger struct {
	command, rotated string
	// strays means that it leaves the live name on its first file, so that each other one is a gap.
	strays bool
}

func TestRealPipedLoggers(t *testing.T) {
	t.Parallel()
	for _, c := range []pipedLogger{
		{"cronolog access.log.%Y%m%d%H%M%S", "", false},
		{"cronolog %H/%M/%S/access.log", "*/*/*/access.log", false},
		{"rotatelogs -L access.log access.log 1", "", false},
		{"rotatelogs -f -c access.%Y-%m-%d-%H_%M_%S.log 1", "", false},
		{"rotatelogs -L access.log access.log.%Y%m%d%H%M%S 4K", "", false},
		{"rotatelogs -n 4 -L access.log ring 4K", "ring*", false},
		{"cronolog --symlink access.log access.log.%Y-%m-%dT%H%M%S", "", true},
		{"cronolog --hardlink access.log access-%Y%m%d%H%M%S.log", "", true},
		{"cronolog --symlink access.log %H/%M/%S/access.log", "*/*/*/access.log", true},
		{"rotatelogs -n 4 access.log 4K", "", true},
	} {
		for _, kills := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, kills=%t", c.command, kills), func(t *testing.T) {
				t.Parallel()
				c.play(t, kills)
			})
		}
	}
}

func (c pipedLogger) play(t *testing.T, kills bool) {
	words, w := strings.Fields(c.command), newWorld(t)
	w.config.Rotated = strings.Fields(c.rotated)
	w.remove("")
	cmd := exec.Command(launchtest.Need(t, words[0]), words[1:]...)
	cmd.Dir = filepath.Dir(w.config.Log)
	pipe, err := cmd.StdinPipe()
	w.must(err)
	w.must(cmd.Start())
	defer func() { pipe.Close(); _ = cmd.Wait() }()
	poll := w.poll
	if c.strays {
		poll = w.searchAndPoll
	}
	for round := range 60 {
		if kills && round%3 == 2 {
			w.kill()
		}
		_, err := pipe.Write([]byte(w.lines(fmt.Sprint("/", round), 1+round%12)))
		w.must(err)
		for end := time.Now().Add(20 * time.Second); !maps.Equal(w.counted(), w.want) && time.Now().Before(end); time.Sleep(lookEvery) {
			_ = poll() // at first there is no file
		}
		w.expectCounted()
		if !kills && !c.strays {
			w.expectExact()
		}
	}
}
