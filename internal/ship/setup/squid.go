package setup

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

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
	Machine
	// followed is the log that the shipper follows, if any.
	followed string
}

// conf sorts before the site's own files, so that no "access_log none" in those bypasses the spool.
func (s squid) conf() string { return s.Root + "/etc/squid/conf.d/00-treetop-spool.conf" }

// ownLogConf has squidsOwnLog, if that is needed. Earlier releases put the spool's lines there.
func (s squid) ownLogConf() string { return s.Root + "/etc/squid/conf.d/treetop-spool.conf" }

// portsConf sorts before the site's own files.
func (s squid) portsConf() string { return s.Root + "/etc/squid/conf.d/00-treetop-ports.conf" }

func (s squid) sparedFile() string { return s.spool("squid") + spool.SparedSuffix }

func (s squid) install(ctx context.Context) error {
	text, err := s.packaged("squid")
	if err != nil {
		return err
	}
	ports := squidPorts.FindString(text)
	text = spool.SquidsSettings(s.spool("squid"), strings.TrimSuffix(text, ports))
	// The first write must already keep that log, since this may be killed. Squid has the last word below.
	ownLog := map[bool]string{true: strings.Replace(squidsOwnLog, "/var/", s.Root+"/var/", 1)}
	before, _ := parseSquid(s.Root + SquidSettings) // the next reading reports a failure
	implicit := !slices.ContainsFunc(before, func(l squidLine) bool {
		return l.words[0] == "access_log" && l.file != s.conf() && l.file != s.ownLogConf()
	})
	// This file goes first, so that an earlier release's line never names the spool beside the new one.
	return try(map[string]string{s.ownLogConf(): ownLog[implicit]}, func() error {
		return try(map[string]string{s.conf(): text, s.portsConf(): ports}, func() error {
			others, err := s.check(ctx, ports)
			if err != nil {
				return err
			}
			return write(s.ownLogConf(), ownLog[others == 0 || implicit && others == 1])
		})
	})
}

// check has Squid test the new settings, and returns how many logs they name beside the spool.
func (s squid) check(ctx context.Context, ports string) (otherLogs int, _ error) {
	lines, err := parseSquid(s.Root + SquidSettings)
	if err == nil {
		err = s.closePorts(ports, lines)
	}
	if err != nil {
		return 0, err
	}
	parsed, err := s.run(ctx, "squid", "-k", "parse")
	if err != nil {
		return 0, err
	}
	logs := slices.DeleteFunc(squidLogs.FindAllString(parsed, -1), func(l string) bool { return strings.HasSuffix(l, squidsPollRule) })
	if n := strings.Count(strings.Join(logs, "\n"), s.spool("squid")); n != 1 {
		return 0, fmt.Errorf("squid.conf must include %s, and name the spool nowhere else: it would be written %d times", s.conf(), n)
	}
	for _, b := range squidsBypasses(lines, s.spool("squid")) {
		s.note("%s keeps requests out of the spool. %s", b, SquidsBypassAdvice)
	}
	return len(logs) - 1, nil
}

// closePorts puts the rule for Treetop's ports in an access list that it is the first line of. After
// a line of the site's it might never be reached, and could turn that list's default into "allow".
func (s squid) closePorts(rule string, lines []squidLine) error {
	for _, list := range []string{"adapted_http_access", "miss_access"} {
		at := slices.IndexFunc(lines, func(l squidLine) bool { return l.file == s.portsConf() || l.words[0] == list })
		if at >= 0 && lines[at].file == s.portsConf() {
			return write(s.portsConf(), strings.ReplaceAll(rule, "adapted_http_access", list))
		}
	}
	s.note("Squid does not read %s before your own rules. Deny ports 7070 and 7071 in your first http_access line.", s.portsConf())
	return write(s.portsConf(), "")
}

// uninstall leaves empty files. Squid lists conf.d before it reads each file, and exits if one has gone.
func (s squid) uninstall(context.Context) (err error) {
	for _, path := range []string{s.conf(), s.ownLogConf(), s.portsConf()} {
		if exists(path) {
			err = errors.Join(err, write(path, ""))
		}
	}
	return err
}

func (s squid) reload(ctx context.Context) error {
	reload := func() error { return s.systemctl(ctx, "try-reload-or-restart", "squid") }
	if s.followed == "" {
		return reload()
	}
	pids := logDaemons(s.followed)
	daemons := identify(pids)
	err := sparingLogDaemons(ctx, pids, reload)
	if err == nil && !exists(s.sparedFile()) {
		return write(s.sparedFile(), daemons)
	} else if !errors.Is(err, errCannotSpare) {
		return err
	}
	s.note("The move is a gap, since this %v.", err)
	return errors.Join(spool.RecordLoss(s.spool("squid"), spool.MoveUnproven), reload())
}

func (s squid) hasOpened() (bool, error) { return spool.HasWriter(s.spool("squid")) }

// isReloading looks several times, since Squid closes and opens its logs one by one.
func (s squid) isReloading(ctx context.Context, log string) bool {
	for range 10 {
		if open, _ := spool.HasWriter(log); !open { // an error proves nothing
			return s.systemctl(ctx, "is-active", "squid") == nil
		}
		time.Sleep(25 * time.Millisecond)
	}
	return false
}

// beginsReloadDuring goes by the log, which Squid closes before it reads its settings. isReloading
// cannot tell that it has opened that again, and has yet to open the spool.
func (squid) beginsReloadDuring(log string, steps func() error) (bool, error) {
	return isClosedDuring(log, steps)
}

// writesOnly is false, since no process of Squid's keeps its old settings through a reload.
func (squid) writesOnly(string) bool { return false }

// beforeCut forgets the daemons of any earlier reload.
func (s squid) beforeCut(string) error { return remove(s.sparedFile()) }

func (squid) afterCut(string) error { return nil }
