package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/setup"
	"github.com/fernway/treetop/internal/sys/durable"
	"github.com/fernway/treetop/internal/transport/enrol"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// packagedBranch is where the package's units look for things.
var packagedBranch = branchService{
	user: "treetop", identity: "/var/lib/treetop/identity/branch.pem", settings: "/etc/treetop/branch.env",
	outboxes: "/var/lib/private/treetop-ship",
}

// These files are beside a packaged branch's settings: its tokens, that of its shippers, and root's.
const branchTokensFile, shipperSettingsFile, rootTokenFile = "branch.tokens", "ship.env", "branch.token"

var shipperName = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]*$`)

func newJoinCommand() *cobra.Command {
	var coordinators, shippers []string
	var identity string
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "join INVITATION",
		Short: "Make this machine a branch, with an invitation from 'treetop invite'",
		Long: `Make this machine a branch, with an invitation from 'treetop invite'.

The branch's key is made here and never leaves. A coordinator signs its certificate, which the
branch renews by itself from then on. The same machine can safely run this command again:
it keeps the counters, the hour and the retention that it has, and says if the coordinator's differ.

Run as root where the package is installed, it also writes the fleet's settings to
` + packagedBranch.settings + ` and starts the services, with any HTTPS_PROXY and NO_PROXY.
A new branch then needs tokens, even on loopback:
its shippers have one, and so have root's commands. With --identity it writes only that file,
and beside it the settings, in FILE.joined.`,
		Example: "  treetop join --coordinator hq.example:7070 --ship nginx leeds:SECRET:PIN\n  treetop join --coordinator hq.example:7070 --identity leeds.pem leeds:SECRET:PIN",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			invitation, err := enrol.ParseInvitation(args[0])
			if err := errors.Join(err, checkCoordinators(coordinators)); err != nil {
				return usageError{err}
			}
			if i := slices.IndexFunc(shippers, func(name string) bool { return !shipperName.MatchString(name) }); i >= 0 {
				return usagef("--ship must name a cache, such as nginx, varnish or squid, not %q", shippers[i])
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			if identity != "" {
				return joinAlone(ctx, cmd, invitation, coordinators, identity)
			}
			service := packagedBranch
			service.notes = cmd.ErrOrStderr()
			if err := service.join(ctx, invitation, coordinators, shippers); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "This machine has joined as %s, and its services are started. 'treetop doctor' checks them.\n", invitation.Branch)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&coordinators, "coordinator", nil, "the `HOST:PORT` of a coordinator's --listen-branches; name each one (required)")
	// This saves starting the shipper by hand. It is off because only the site knows its cache, and some feed their branch by other means. Give it
	// if that cache runs here. The gain was not measured, and no journal entry covers it.
	flags.StringSliceVar(&shippers, "ship", nil, "also give this `CACHE` a spool, reload it, and start its shipper: nginx, varnish or squid")
	flags.StringVar(&identity, "identity", "", "write the identity to this `FILE`, and start nothing")
	flags.DurationVar(&timeout, "timeout", time.Minute, "how long to keep trying")
	cmd.MarkFlagsMutuallyExclusive("identity", "ship")
	cobra.CheckErr(cmd.MarkFlagRequired("coordinator"))
	return cmd
}

func joinAlone(ctx context.Context, cmd *cobra.Command, invitation enrol.Invitation, coordinators []string, identity string) error {
	if err := os.MkdirAll(filepath.Dir(identity), 0o700); err != nil {
		return err
	}
	file := identity + ".joined"
	old, settings, err := join(ctx, invitation, coordinators, identity, file, cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	text := withSettings(string(old), settings)
	if err := renameio.WriteFile(file, []byte(text), 0o600); err != nil {
		return err
	}
	cmd.PrintErrf("This machine has joined as %s. Run 'treetop branch --data DIR' with these settings:\n", invitation.Branch)
	_, err = fmt.Fprint(cmd.OutOrStdout(), text)
	return err
}

// join writes the identity. It returns what the file of settings holds, and what is to be set in it.
//
// A branch forgets by a retention only if a coordinator has the same, so that one mistyped flag costs nothing. To copy the
// coordinator's would defeat that. So a machine that has been set up keeps its own settings, and notes is told of any that differ.
func join(ctx context.Context, invitation enrol.Invitation, coordinators []string, identity, file string, notes io.Writer) (old []byte, settings map[string]string, err error) {
	old, err = os.ReadFile(file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	_, noIdentity := os.Stat(identity)
	setUp := sets(old, "TREETOP_COORDINATOR") && (noIdentity == nil || sets(old, "TREETOP_IDENTITY"))
	settings, err = fleetSettings(ctx, invitation, coordinators, identity)
	if err != nil {
		return nil, nil, err
	}
	if !setUp {
		return old, settings, nil
	}
	for _, name := range []string{"TREETOP_COUNTERS", "TREETOP_HOUR", "TREETOP_RETENTION"} {
		if own, theirs := setting(old, name), settings[name]; !sameSetting(own, theirs) && notes != nil {
			fmt.Fprintf(notes, "%s keeps %s=%s, but the coordinator has %s. Mend whichever is wrong.\n", file, name, own, cmp.Or(theirs, "the default"))
		}
		delete(settings, name)
	}
	return old, settings, nil
}

// sameSetting allows for the ways to spell a duration.
func sameSetting(a, b string) bool {
	x, errA := time.ParseDuration(a)
	y, errB := time.ParseDuration(b)
	return a == b || errA == nil && errB == nil && x == y
}

// fleetSettings writes the identity, and returns the environment that a branch of the fleet needs. An empty value stands for the default.
func fleetSettings(ctx context.Context, invitation enrol.Invitation, coordinators []string, identity string) (map[string]string, error) {
	fleet, err := enrol.Join(ctx, invitation, coordinators, identity)
	if err != nil {
		return nil, err
	}
	settings := map[string]string{
		"TREETOP_IDENTITY": identity, "TREETOP_COORDINATOR": strings.Join(coordinators, ","),
		"TREETOP_COUNTERS": "", "TREETOP_HOUR": "", "TREETOP_RETENTION": "",
	}
	if slices.ContainsFunc(fleet.Counters, func(name string) bool { return !counterName.MatchString(name) }) {
		return nil, fmt.Errorf("the coordinator's counters %q are not valid names", fleet.Counters)
	}
	if !slices.Equal(fleet.Counters, item.DefaultCounters()) {
		settings["TREETOP_COUNTERS"] = strings.Join(fleet.Counters, ",")
	}
	if fleet.Hour != time.Hour {
		settings["TREETOP_HOUR"] = fleet.Hour.String()
	}
	if fleet.Retention != 0 {
		settings["TREETOP_RETENTION"] = fleet.Retention.String()
	}
	return settings, nil
}

// withSettings returns an environment file with the settings in place of any of the same names.
func withSettings(old string, settings map[string]string) string {
	settings = maps.Clone(settings)
	maps.DeleteFunc(settings, func(name, value string) bool { return setting([]byte(old), name) == value })
	var text strings.Builder
	for line := range strings.Lines(old) {
		name, _, _ := strings.Cut(line, "=")
		if _, replaced := settings[strings.TrimSpace(name)]; !replaced {
			fmt.Fprintln(&text, strings.TrimSuffix(line, "\n"))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if settings[name] != "" {
			fmt.Fprintf(&text, "%s=%s\n", name, settings[name])
		}
	}
	return text.String()
}

// A branchService is a branch that systemd runs as a user, with an identity file and an environment file.
type branchService struct {
	user, identity, settings string
	// outboxes has a folder for each shipper.
	outboxes string
	// notes, if not nil, is told what a person should look at.
	notes io.Writer
}

func (s branchService) join(ctx context.Context, invitation enrol.Invitation, coordinators, shippers []string) error {
	const advice = "install the package and run this as root, or give --identity FILE"
	owner, err := user.Lookup(s.user)
	if err == nil {
		_, err = exec.LookPath("systemctl")
	}
	folder := filepath.Dir(s.identity)
	if err == nil {
		err = errors.Join(os.MkdirAll(filepath.Dir(folder), 0o755), os.MkdirAll(folder, 0o700), giveTo(owner, folder))
	}
	if err != nil {
		return fmt.Errorf("%w: %s", err, advice)
	}
	// A join under another name fails next, and the identity may then be moved away without them.
	if err := s.nameOutboxes(); err != nil {
		return err
	}
	old, settings, err := join(ctx, invitation, coordinators, s.identity, s.settings, s.notes)
	if err != nil {
		return err
	}
	// A branch that has run without tokens may have producers that would be shut out.
	if !sets(old, "TREETOP_COORDINATOR") && !sets(old, "TREETOP_TOKENS") {
		if err := s.makeTokens(owner); err != nil {
			return err
		}
		settings["TREETOP_TOKENS"] = s.beside(branchTokensFile)
	}
	// A service does not see the shell's variables, and the branch needs any proxy that the join has had.
	for _, name := range []string{"HTTPS_PROXY", "NO_PROXY"} {
		if value := cmp.Or(os.Getenv(name), os.Getenv(strings.ToLower(name))); value != "" {
			settings[name] = strings.NewReplacer(`\`, `\\`, `"`, `\"`, `'`, `\'`).Replace(value)
		}
	}
	err = errors.Join(giveTo(owner, s.identity), renameio.WriteFile(s.settings, []byte(withSettings(string(old), settings)), 0o600))
	if err != nil {
		return err
	}
	return s.start(ctx, shippers)
}

func (s branchService) beside(name string) string {
	return filepath.Join(filepath.Dir(s.settings), name)
}

// sets reports whether an environment file has a setting.
func sets(file []byte, name string) bool {
	return regexp.MustCompile(`(?m)^[ \t]*` + name + `[ \t]*=`).Match(file)
}

// setting returns a setting's value in an environment file, where the last line for it counts.
func setting(file []byte, name string) (value string) {
	for line := range strings.Lines(string(file)) {
		if n, v, _ := strings.Cut(line, "="); strings.TrimSpace(n) == name {
			value = strings.Trim(v, " \t\r\n\"'")
		}
	}
	return value
}

// makeTokens gives a token to the shippers and one to root. A node without tokens cannot tell them from every relay on its machine.
func (s branchService) makeTokens(owner *user.User) error {
	tokens := s.beside(branchTokensFile)
	for _, holder := range []struct {
		name, file, format string
		rights             []httpapi.Right
	}{
		{"shippers", shipperSettingsFile, "TREETOP_TOKEN=%s\n", []httpapi.Right{httpapi.Ingest}},
		{"root", rootTokenFile, "%s\n", []httpapi.Right{httpapi.Ask, httpapi.Ingest, httpapi.Admin}},
	} {
		err := writePrivate(s.beside(holder.file), func(w io.Writer) error {
			// A join that was cut short may have used the plain name.
			secret, err := httpapi.AddToken(tokens, httpapi.Token{Name: holder.name + "-" + rand.Text()[:6], Rights: holder.rights})
			if err == nil {
				_, err = fmt.Fprintf(w, holder.format, secret)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	group, err := strconv.Atoi(owner.Gid)
	if err != nil {
		return err
	}
	if err := errors.Join(os.Lchown(tokens, -1, group), os.Chmod(tokens, 0o640)); err != nil {
		return err
	}
	// The settings that name these files must not outlast them in a power cut.
	for _, path := range []string{tokens, filepath.Dir(tokens)} {
		if err := durable.Sync(path); err != nil {
			return err
		}
	}
	return nil
}

// tokenFor returns root's token if url is the packaged branch's own, and the caller may read it. Otherwise it is empty.
func (s branchService) tokenFor(url string) string {
	if url != defaultBranch {
		return ""
	}
	secret, _ := os.ReadFile(s.beside(rootTokenFile))
	return strings.TrimSpace(string(secret))
}

func giveTo(owner *user.User, path string) error {
	uid, uidErr := strconv.Atoi(owner.Uid)
	gid, gidErr := strconv.Atoi(owner.Gid)
	if err := errors.Join(uidErr, gidErr); err != nil {
		return err
	}
	return os.Lchown(path, uid, gid)
}

// start starts the branch and its shippers. Those of the packaged caches get a spool.
func (s branchService) start(ctx context.Context, shippers []string) error {
	machine := cache.Machine{Notes: s.notes}
	err := machine.Start(ctx, "treetop-branch")
	for _, name := range shippers {
		if err == nil {
			err = setup.Machine(machine).Ship(ctx, name)
		}
	}
	if err != nil {
		return fmt.Errorf("%w\nmend that, and run this again", err)
	}
	return nil
}
