// Package squid has all that is particular to Squid: the settings that name the spool, the comparison
// with Squid's count of requests, and the daemons that write Squid's own logs.
package squid

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
)

// squidsOwnLog is what Debian's Squid writes if its settings name no log at all.
const squidsOwnLog = `# Squid writes its usual log only while no other is named, so this names it.
# Take this line out if you name that log elsewhere.
access_log daemon:/var/log/squid/access.log squid
`

// squidsPollRule is the packaged line that keeps the keeper's questions out of every log.
const squidsPollRule = "access_log none treetop_poll"

var squidLogs = regexp.MustCompile(`Processing: (?:cache_)?access_log\s.*`)

// squidPorts matches the end of the packaged settings, which closes Treetop's ports.
var squidPorts = regexp.MustCompile(`(?ms)^# Visitors .*`)

var errCannotSpare = errors.New("cannot keep Squid's log daemon from being killed")

type squid struct {
	cache.Machine
	cache.Defaults
	// followed is the log that the shipper follows, if any.
	followed string
}

// New returns a machine's Squid. followed is the log that its shipper follows, or "".
func New(m cache.Machine, followed string) cache.Cache { return squid{Machine: m, followed: followed} }

func (squid) SpoolOwner() string { return "proxy" }

func (s squid) Runs() bool { return len(cache.StartedFrom("squid", s.Root+Settings, settingsOf)) > 0 }

func (s squid) AddProbes(p *cache.Probes, _ string, _ *slog.Logger) {
	p.AddDaemons(s.daemonsOf)
	p.LastDrop = (&dropWarnings{Machine: s.Machine}).Last
}

// conf sorts before the site's own files, so that no "access_log none" in those bypasses the spool.
func (s squid) conf() string { return s.Root + "/etc/squid/conf.d/00-treetop-spool.conf" }

// ownLogConf has squidsOwnLog, if that is needed. Earlier releases put the spool's lines there.
func (s squid) ownLogConf() string { return s.Root + "/etc/squid/conf.d/treetop-spool.conf" }

// portsConf sorts before the site's own files.
func (s squid) portsConf() string { return s.Root + "/etc/squid/conf.d/00-treetop-ports.conf" }

func (s squid) sparedFile() string { return s.Spool("squid") + spool.SparedSuffix }

func (s squid) Install(ctx context.Context) error {
	text, err := s.Packaged("squid")
	if err != nil {
		return err
	}
	ports := squidPorts.FindString(text)
	text = spool.SquidsSettings(s.Spool("squid"), strings.TrimSuffix(text, ports))
	// The first write must already keep that log, since this may be killed. Squid has the last word below.
	ownLog := map[bool]string{true: strings.Replace(squidsOwnLog, "/var/", s.Root+"/var/", 1)}
	before, _ := parseSettings(s.Root + Settings) // the next reading reports a failure
	implicit := !slices.ContainsFunc(before, func(l squidLine) bool {
		return l.words[0] == "access_log" && l.file != s.conf() && l.file != s.ownLogConf()
	})
	// This file goes first, so that an earlier release's line never names the spool beside the new one.
	return cache.TryFiles(map[string]string{s.ownLogConf(): ownLog[implicit]}, func() error {
		return cache.TryFiles(map[string]string{s.conf(): text, s.portsConf(): ports}, func() error {
			others, err := s.check(ctx, ports)
			if err != nil {
				return err
			}
			return cache.WriteFile(s.ownLogConf(), ownLog[others == 0 || implicit && others == 1])
		})
	})
}

// check has Squid test the new settings, and returns how many logs they name beside the spool.
func (s squid) check(ctx context.Context, ports string) (otherLogs int, _ error) {
	lines, err := parseSettings(s.Root + Settings)
	if err == nil {
		err = s.closePorts(ports, lines)
	}
	if err != nil {
		return 0, err
	}
	parsed, err := s.Exec(ctx, "squid", "-k", "parse")
	if err != nil {
		return 0, err
	}
	logs := slices.DeleteFunc(squidLogs.FindAllString(parsed, -1), func(l string) bool { return strings.HasSuffix(l, squidsPollRule) })
	if n := strings.Count(strings.Join(logs, "\n"), s.Spool("squid")); n != 1 {
		return 0, fmt.Errorf("squid.conf must include %s, and name the spool nowhere else: it would be written %d times", s.conf(), n)
	}
	for _, b := range squidsBypasses(lines, s.Spool("squid")) {
		s.Note("%s keeps requests out of the spool. %s", b, BypassAdvice)
	}
	return len(logs) - 1, nil
}

// closePorts puts the rule for Treetop's ports in an access list that it is the first line of. After
// a line of the site's it might never be reached, and could turn that list's default into "allow".
func (s squid) closePorts(rule string, lines []squidLine) error {
	for _, list := range []string{"adapted_http_access", "miss_access"} {
		at := slices.IndexFunc(lines, func(l squidLine) bool { return l.file == s.portsConf() || l.words[0] == list })
		if at >= 0 && lines[at].file == s.portsConf() {
			return cache.WriteFile(s.portsConf(), strings.ReplaceAll(rule, "adapted_http_access", list))
		}
	}
	s.Note("Squid does not read %s before your own rules. Deny ports 7070, 7071 and 4318 of to_localhost in your first http_access line.", s.portsConf())
	return cache.WriteFile(s.portsConf(), "")
}

// Uninstall leaves empty files. Squid lists conf.d before it reads each file, and exits if one has gone.
func (s squid) Uninstall(context.Context) (err error) {
	for _, path := range []string{s.conf(), s.ownLogConf(), s.portsConf()} {
		if cache.Exists(path) {
			err = errors.Join(err, cache.WriteFile(path, ""))
		}
	}
	return err
}

func (s squid) Reload(ctx context.Context) error {
	reload := func() error { return s.Systemctl(ctx, "try-reload-or-restart", "squid") }
	if s.followed == "" {
		return reload()
	}
	pids := logDaemons(s.followed)
	daemons := cache.Identify(pids)
	err := sparingLogDaemons(ctx, pids, reload)
	if err == nil && !cache.Exists(s.sparedFile()) {
		return cache.WriteFile(s.sparedFile(), daemons)
	} else if !errors.Is(err, errCannotSpare) {
		return err
	}
	s.Note("The move is a gap, since this %v.", err)
	return errors.Join(spool.RecordLoss(s.Spool("squid"), spool.MoveUnproven), reload())
}

func (s squid) HasOpened() (bool, error) { return spool.HasWriter(s.Spool("squid")) }

// IsReloading looks several times, since Squid closes and opens its logs one by one.
func (s squid) IsReloading(ctx context.Context, log string) bool {
	for range 10 {
		if open, _ := spool.HasWriter(log); !open { // an error proves nothing
			return s.Systemctl(ctx, "is-active", "squid") == nil
		}
		time.Sleep(25 * time.Millisecond)
	}
	return false
}

// BeginsReloadDuring goes by the log, which Squid closes before it reads its settings. IsReloading
// cannot tell that it has opened that again, and has yet to open the spool.
func (squid) BeginsReloadDuring(log string, steps func() error) (bool, error) {
	return cache.IsClosedDuring(log, steps)
}

// BeforeCut forgets the daemons of any earlier reload.
func (s squid) BeforeCut(string) error { return cache.RemoveFile(s.sparedFile()) }
