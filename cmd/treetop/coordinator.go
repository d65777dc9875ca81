package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/sys/adminsocket"
	"github.com/fernway/treetop/internal/sys/cores"
	"github.com/fernway/treetop/internal/sys/machine"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

func newCoordinatorCommand() *cobra.Command {
	var f nodeFlags
	var config coordinator.Config
	var memoryMiB int
	var etcdFiles transport.TLSInfo
	var etcdPlain bool
	cmd := &cobra.Command{
		Use:   "coordinator",
		Short: "Run a coordinator: answer questions over the fleet",
		Long: `Run a coordinator: answer questions over the fleet.

One coordinator keeps the fleet's state in its data folder. Several share it through --etcd,
and find each other there. One of them then asks the branches, and the others mirror it.

The stored roster is the one in force. The --roster file replaces it when none is stored, at a
start if the file was edited from the version in force, and on SIGHUP; 'treetop roster' replaces
it over HTTP. For a coordinator that was started in a terminal, SIGHUP does only what a start does.`,
		Example: `  treetop coordinator --data /var/lib/treetop/coordinator --identity coordinator.pem --roster roster.csv
  treetop coordinator --data /var/lib/treetop/coordinator --identity coordinator.pem --roster roster.csv \
    --listen :7070 --tls-cert hq.crt --tls-key hq.key --tokens tokens --etcd https://etcd.example:2379`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			switch {
			case config.Plan != engine.Adaptive && config.Plan != engine.TPUT:
				return usagef("--plan must be %s or %s, not %q", engine.Adaptive, engine.TPUT, config.Plan)
			case !(config.Alpha > 0 && config.Alpha <= 1):
				return usagef("--alpha must be above 0 and at most 1, not %v", config.Alpha)
			case config.PortPackets < 0 || config.PortKbps < 0:
				return usagef("--port-pps and --port-kbps cannot be negative")
			case !(config.LinkShare > 0 && config.LinkShare <= 1):
				return usagef("--link-share must be above 0 and at most 1, not %v", config.LinkShare)
			case config.StandingEvery < time.Second:
				return usagef("--standing-every must be at least 1s, not %v", config.StandingEvery)
			case config.CertificateLifetime < 2*time.Second || config.CertificateLifetime > pki.MaxRenewedLifetime:
				return usagef("--certificate-lifetime must be from 2s to %v", pki.MaxRenewedLifetime)
			case memoryMiB != 0 && (memoryMiB < schedule.LeastMemory>>20 || memoryMiB > 1<<30):
				return usagef("--memory must be at least %d MiB, not %d", schedule.LeastMemory>>20, memoryMiB)
			}
			if err := f.http.SignIn.Check(); err != nil {
				return usageError{err}
			}
			config.Etcd = strings.Fields(strings.Join(config.Etcd, " ")) // people put spaces after commas
			config.EtcdTLS, err = etcdSecurity(config.Etcd, etcdFiles)
			if err != nil {
				return err
			}
			for _, endpoint := range config.Etcd {
				if config.EtcdTLS == nil && !etcdPlain && isExposed(endpoint) {
					return usagef("--etcd %s is off loopback and has no TLS, so whoever reaches it could change the roster: give https:// URLs, with --etcd-ca, --etcd-cert and --etcd-key, or --etcd-plain if the network guards it", endpoint)
				}
			}
			if err := f.prepare(cmd); err != nil {
				return err
			}
			config.Dir, config.Identity, config.HTTP = f.dir, f.identity, f.http
			config.Note = cmp.Or(config.Note, f.identityFile+branch.ProgressSuffix)
			config.Counters, config.Hour, config.Retention = f.counters, f.hour, f.retention
			config.TotalsEvery = coordinator.TotalsEvery(f.hour)
			config.Build, config.Now, config.Logger, config.Registry = buildVersion(), f.now, f.log, f.registry
			config.Memory, config.LimitMemory = memoryMiB<<20, func(bytes int) { debug.SetMemoryLimit(int64(bytes)) }
			ctx, cancel := context.WithCancel(cmd.Context())
			defer cancel()
			config.PrepareFor = func(branches int) {
				useHugePages(ctx, branches, schedule.MemoryLimit(config.Memory, machine.Memory(), branches))
				go collectEarly(ctx, coordinatorGCPercent)
			}
			hangups := make(chan os.Signal, 1)
			signal.Notify(hangups, syscall.SIGHUP)
			defer signal.Stop(hangups)
			inTerminal := hasTerminal() // it may close during the start
			node, err := coordinator.Open(config)
			if err != nil {
				return err
			}
			go reloadOn(ctx, hangups, inTerminal, node, f.log)
			go cores.Oversubscribe(ctx)
			return node.Run(ctx)
		},
	}
	f.register(cmd, "127.0.0.1:7070")
	flags := cmd.Flags()
	flags.StringVar(&config.BranchAddr, "listen-branches", ":7070", "the `HOST:PORT` that branches dial, by UDP or else TCP; --listen may have the same")
	flags.StringVar(&config.CoordinatorAddr, "listen-coordinators", "", "the TCP `HOST:PORT` that the other coordinators of --etcd dial (default: any free port on the host of --listen-branches)")
	flags.StringVar(&config.Advertise, "advertise-coordinator", "", "the `HOST:PORT` at which they reach that, if a NAT stands between (default: this host's addresses)")
	flags.StringVar(&config.RosterFile, "roster", "", "the CSV `FILE` of branches: name, kbps, then labels (required until one is stored)")
	flags.StringVar(&config.Note, "note", "", "the `FILE`, outside --data, by which it notices that the fleet's store has gone back (default: the identity's path and "+branch.ProgressSuffix+")")
	// Standing questions put answers into Prometheus. They are off because each loads every link on a timer, though nobody may look. Turn them on
	// for graphs and alerts. The gain was not measured (journal 106).
	flags.StringVar(&config.StandingFile, "standing", "", "a `FILE` of questions to keep asking for Prometheus, one on each line, as in: hot by=requests&last=15m&k=10; edits take effect by themselves")
	flags.DurationVar(&config.StandingEvery, "standing-every", coordinator.DefaultStandingEvery, "how often to ask each of them")
	// With etcd several coordinators share the fleet's state, so questions go on while one is down. It is off because it is one more service to
	// run. Turn it on for a second coordinator, or if the first may lose its disk. The gain in uptime was not measured (journal 300).
	flags.StringSliceVar(&config.Etcd, "etcd", nil, "the `URLS` of the etcd that several coordinators share")
	flags.StringVar(&etcdFiles.TrustedCAFile, "etcd-ca", "", "the PEM `FILE` of the authority that vouches for etcd")
	flags.StringVar(&etcdFiles.CertFile, "etcd-cert", "", "the PEM `FILE` of the certificate to show etcd")
	flags.StringVar(&etcdFiles.KeyFile, "etcd-key", "", "the PEM `FILE` of its key")
	// This spares etcd its certificates. It is off because whoever reaches a plain etcd owns the fleet. Turn it on if a tunnel or a
	// private network admits only the coordinators (journal 969).
	flags.BoolVar(&etcdPlain, "etcd-plain", false, "allow an etcd off loopback without TLS")
	// The plan tput gives a yardstick, and nothing else. It is off because it is slow: 59 s for a question on 2,400 branches of mixed traffic
	// (journal 02). Turn it on only to compare.
	flags.StringVar(&config.Plan, "plan", engine.Adaptive, "adaptive, or tput: the published algorithm, as a yardstick")
	flags.Float64Var(&config.Alpha, "alpha", 0.5, "the pruning parameter of --plan tput")
	// This cuts a large question by the plan tput from 500 s to 140 (journal bug 1804). It is off because it fills the shops' links.
	// The lab turns it on, so that its comparisons cannot favour our own plan.
	flags.BoolVar(&config.TPUTWholeLink, "tput-whole-link", false, "let the plan tput take all of each link; only for comparisons in a lab")
	flags.Float64Var(&config.LinkShare, "link-share", link.DefaultShare, "the part of each branch's link that Treetop may take over time")
	flags.IntVar(&config.PortPackets, "port-pps", 0, "the packets a second, each way, that this host's own line carries (default 125 a branch, up to 100000 for each core but one, and at least 100000)")
	flags.IntVar(&config.PortKbps, "port-kbps", 0, "the Kb/s, each way, that this host's own line carries (default 400 a branch, up to the interface's rate, and at least 1000000)")
	flags.IntVar(&memoryMiB, "memory", 0, "the most memory to take, in `MiB` (default 2560 and 2.25 a branch, up to four fifths of the host's)")
	flags.DurationVar(&config.CertificateLifetime, "certificate-lifetime", pki.RenewedLifetime, "how long the certificates that it signs for branches are valid, to test a fleet")
	cobra.CheckErr(flags.MarkHidden("certificate-lifetime"))
	signIn := &f.http.SignIn
	// Sign-in lets people use the console without a token each. It is off because it needs the site's own provider. Turn it on if there is one,
	// and many people ask. The gain was not measured, and no commercial provider was tried (journal 132).
	flags.StringVar(&signIn.Issuer, "oidc-issuer", "", "the `URL` of the OpenID Connect provider through which people sign in to the console")
	flags.StringVar(&signIn.ClientID, "oidc-client-id", "", "the `ID` under which the provider knows Treetop")
	flags.StringVar(&signIn.ClientSecret, "oidc-client-secret", "", "its `SECRET`; TREETOP_OIDC_CLIENT_SECRET keeps it out of the process list")
	flags.StringSliceVar(&signIn.Allow, "oidc-allow", nil, "the `GROUPS` and email addresses that may ask (group:NAME if a group's name has an @), or * for all who can sign in")
	flags.StringSliceVar(&signIn.Scopes, "oidc-scopes", []string{"email", "profile"}, "the `SCOPES` to ask for besides openid; some providers need groups too")
	flags.StringVar(&signIn.RedirectURL, "oidc-redirect-url", "", "the `URL` of /auth/callback as browsers see it, if a proxy stands between")
	cmd.MarkFlagsRequiredTogether("oidc-issuer", "oidc-client-id", "oidc-allow")
	cmd.MarkFlagsRequiredTogether("etcd-cert", "etcd-key")
	cmd.AddCommand(newCoordinatorBackupCommand())
	return cmd
}

// isExposed reports whether etcd's client, given no certificates, would reach an endpoint in the clear over a network.
func isExposed(endpoint string) bool {
	scheme, _, _ := strings.Cut(strings.ToLower(endpoint), ":")
	if scheme == "https" || scheme == "unix" || scheme == "unixs" {
		return false
	}
	if !strings.Contains(endpoint, "://") {
		endpoint = "http://" + endpoint
	}
	u, err := url.Parse(endpoint)
	return err != nil || !adminsocket.IsLoopback(u.Hostname())
}

func etcdSecurity(urls []string, files transport.TLSInfo) (func() (*tls.Config, error), error) {
	if files.TrustedCAFile == "" && files.Empty() {
		return nil, nil
	}
	for _, url := range urls {
		// etcd's client would ignore the files, and say nothing.
		if strings.HasPrefix(strings.ToLower(url), "http://") {
			return nil, usagef("--etcd %s would be used without TLS: with --etcd-ca or --etcd-cert, give https:// URLs", url)
		}
	}
	if _, err := files.ClientConfig(); err != nil {
		return nil, fmt.Errorf("--etcd-ca, --etcd-cert and --etcd-key: %w", err)
	}
	return files.ClientConfig, nil
}

// reloadOn applies the roster file at each SIGHUP. A terminal sends that too as it closes, by way of shells and sudo that
// hide where it came from. So a process that was started in one does only what a start would do, which undoes no change.
func reloadOn(ctx context.Context, hangups <-chan os.Signal, inTerminal bool, node reloader, log *slog.Logger) {
	// Each signal stands for the version that was in force when it came, however long it waits for the reload before it.
	versions := make(chan int64, 1)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-hangups:
			}
			// There is no version until the start has loaded one.
			for began := time.Now(); node.RosterEdits() == 0 && time.Since(began) < time.Second; {
				time.Sleep(5 * time.Millisecond)
			}
			node.NoteSignal()
			// The latest signal takes the place of one that still waits.
			select {
			case <-versions:
			default:
			}
			versions <- node.RosterEdits()
		}
	}()
	for {
		var version int64
		select {
		case <-ctx.Done():
			return
		case version = <-versions:
		}
		// At a logout, SIGHUP comes together with SIGTERM. The file must not undo a change that is made during this wait.
		select {
		case <-ctx.Done():
			return
		case <-time.After(250 * time.Millisecond):
		}
		reload := node.ReloadRoster
		if inTerminal {
			log.Info("this coordinator was started in a terminal, so SIGHUP applies only an edit of the roster in force; 'treetop roster FILE' applies any")
		}
		if inTerminal || node.RosterEdits() != version {
			reload = node.ReloadEditedRoster
		}
		if err := reload(ctx); err != nil {
			log.Error("reloading the roster file failed; 'treetop roster' shows what is in force", "error", err)
		}
	}
}

// A reloader is a coordinator.Node.
type reloader interface {
	RosterEdits() int64
	NoteSignal()
	ReloadRoster(context.Context) error
	ReloadEditedRoster(context.Context) error
}

// hasTerminal is a variable for the test that signals its own process, which may run in one.
var hasTerminal = func() bool {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	return err == nil && terminal.Close() == nil
}
