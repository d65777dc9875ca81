package nginx

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
)

// Before the module, a set-up turned log_subrequest on, and the site's own logs then got lines that
// look like requests. Once those settings are gone, only this note says so. It is apart from the
// spool, which may be deleted. Nothing recorded when those settings were first loaded, so it covers
// all earlier time.

// oldWorkersLife is how long a worker that is still finishing its requests is taken to last.
const oldWorkersLife = 24 * time.Hour

type pastSubrequests struct {
	// Logs are as nginx's settings named them.
	Logs []string `json:"logs"`
	// Until is zero while nginx may still run with those settings.
	Until time.Time `json:"until,omitzero"`
}

func (n nginx) pastSubrequestsFile() string { return n.Root + "/var/spool/treetop/nginx.subrequests" }

func (n nginx) pastSubrequests() (past pastSubrequests) {
	text, _ := os.ReadFile(n.pastSubrequestsFile()) // most machines have none
	_ = json.Unmarshal(text, &past)
	return past
}

func (n nginx) savePastSubrequests(past pastSubrequests) error {
	text, err := json.Marshal(past)
	return errors.Join(err, cache.WriteFile(n.pastSubrequestsFile(), string(text)+"\n"))
}

// StopLoggingSubrequests takes log_subrequest out of such a set-up's settings, and reloads nginx. While it
// is on, a subrequest's line fixes the value of each map that it names for the whole request, so
// nginx can cache one user's page for another. The spool goes on, as partly counted, until the next set-up.
func StopLoggingSubrequests(ctx context.Context, m cache.Machine) error {
	const directive = "log_subrequest on;\n"
	n := nginx{Machine: m}
	old, _ := os.ReadFile(n.conf()) // most machines have none
	text := string(old)
	if !strings.Contains(text, directive) {
		return nil
	}
	top, _ := parseSettings(n.Root + Settings) // what can be read must do
	if findDirective(top, makesSubrequests) != nil {
		text = strings.Replace(text, `"$treetop_parts_fetched"`, `"?"`, 1)
	}
	// No failure to keep a note may leave the directive in force.
	notes := n.noteSubrequests(top)
	if locks, err := spool.OpenNginxLocks(n.Spool("nginx")); err == nil {
		_, err = locks.NoteUnwatched()
		notes = errors.Join(notes, err, locks.Close())
	}
	if err := cache.WriteFile(n.conf(), strings.Replace(text, directive, "", 1)); err != nil {
		return err
	}
	if err := errors.Join(n.check(ctx), n.Reload(ctx)); err != nil {
		return fmt.Errorf("reload nginx now, since with Treetop's earlier settings it can give one user's page to another: %w", err)
	}
	return errors.Join(notes, n.endSubrequests())
}

func makesSubrequests(d *crossplane.Directive) bool {
	return d.Directive != "log_subrequest" && switches{}.in(&crossplane.Directive{Block: crossplane.Directives{d}})[d.Directive]
}

// noteSubrequests comes before a set-up's earlier settings are replaced or deleted.
func (n nginx) noteSubrequests(top crossplane.Directives) error {
	isOurs := func(d *crossplane.Directive) bool {
		return d.Directive == "log_subrequest" && cache.FollowLinks(d.File) == cache.FollowLinks(n.conf())
	}
	logs := slices.DeleteFunc(logsWithSubrequests(top), func(log string) bool { return log == n.Spool("nginx") })
	if findDirective(top, isOurs) == nil || len(logs) == 0 {
		return nil
	}
	logs = append(logs, n.pastSubrequests().Logs...)
	slices.Sort(logs)
	return n.savePastSubrequests(pastSubrequests{Logs: slices.Compact(logs)})
}

// endSubrequests follows the reload that has taken those settings from nginx.
func (n nginx) endSubrequests() error {
	past := n.pastSubrequests()
	if len(past.Logs) == 0 || !past.Until.IsZero() {
		return nil
	}
	isOld := func(w nginxWorker) bool {
		return w.settings == n.Root+Settings && strings.Contains(w.title(), "is shutting down")
	}
	time.Sleep(time.Second) // nginx tells its old workers to end 100 ms after it has started the new
	past.Until = time.Now()
	if slices.ContainsFunc(localWorkers(), isOld) {
		past.Until = past.Until.Add(oldWorkersLife)
	}
	return n.savePastSubrequests(past)
}
