package setup

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/spool"
)

// squidsOwnLog is what Debian's Squid writes if its settings name no log at all.
const squidsOwnLog = `# Squid writes its usual log only while no other is named, so this names it.
access_log daemon:/var/log/squid/access.log squid
`

var squidLogs = regexp.MustCompile(`Processing: (?:cache_)?access_log\s.*`)

var errCannotSpare = errors.New("cannot keep Squid's log daemon from being killed")

type squid struct {
	Machine
	// followed is the log that the shipper follows, if any.
	followed string
}

func (s squid) conf() string { return s.Root + "/etc/squid/conf.d/treetop-spool.conf" }

func (s squid) sparedFile() string { return s.spool("squid") + spool.SparedSuffix }

func (s squid) install(ctx context.Context) error {
	text, err := s.packaged("squid")
	if err != nil {
		return err
	}
	return try(map[string]string{s.conf(): text}, func() error {
		parsed, err := s.run(ctx, "squid", "-k", "parse")
		if err != nil {
			return err
		}
		logs := squidLogs.FindAllString(parsed, -1)
		if n := strings.Count(strings.Join(logs, "\n"), s.spool("squid")); n != 1 {
			return fmt.Errorf("squid.conf must include %s, and name the spool nowhere else: it would be written %d times", s.conf(), n)
		}
		if len(logs) == 1 {
			return write(s.conf(), text+strings.Replace(squidsOwnLog, "/var/", s.Root+"/var/", 1))
		}
		return nil
	})
}

func (s squid) uninstall(context.Context) error { return remove(s.conf()) }

// suspend leaves an empty file. Squid lists conf.d before it reads each file, and exits if one has gone.
func (s squid) suspend(context.Context) error { return write(s.conf(), "") }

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
