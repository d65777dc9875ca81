package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/cli/doctor"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/cache/nginx"
	"github.com/fernway/treetop/internal/ship/cache/squid"
)

// A checkup is what the doctor found of one service or command line.
type checkup struct {
	Of       string           `json:"of"`
	Findings []doctor.Finding `json:"findings"`
}

func newDoctorCommand() *cobra.Command {
	var output, nginxConf string
	cmd := &cobra.Command{
		Use:   "doctor [branch|coordinator|ship ARGUMENTS]",
		Short: "Check this machine's nodes and shippers, and say what to do",
		Long: `Check this machine's nodes and shippers, and say what to do.

It checks certificates, the disk, the clock, the way to each coordinator, a coordinator's socket buffers,
each spool, whether each log's last lines are understood, and whether any block of nginx's settings
bypasses the log. It changes nothing.

Alone, it checks each of Treetop's systemd services, and needs root. For a process that is started
in another way, put 'doctor' before its command line. It exits with 1 if it finds a problem.`,
		Example: `  sudo treetop doctor
  treetop doctor branch --data data/shop --identity shop.pem --coordinator hq.example:7070
  treetop doctor ship --data outbox --format squid /var/log/squid/access.log`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if output != "table" && output != "json" {
				return usagef("--output must be table or json, not %q", output)
			}
			checkups, err := checkMachine(cmd.Context(), args, nginxConf)
			if err != nil {
				return err
			}
			if output == "json" {
				err = display.JSON(cmd.OutOrStdout(), checkups, true)
			} else {
				err = writeCheckups(cmd.OutOrStdout(), checkups)
			}
			return cmp.Or(err, problemsIn(checkups))
		},
	}
	cmd.Flags().SetInterspersed(false)
	cmd.Flags().StringVarP(&output, "output", "o", "table", "the `FORMAT`: table or json")
	cmd.Flags().StringVar(&nginxConf, "nginx-conf", "", "the `FILE` that the nginx which writes the log starts from (default: "+nginx.Settings+", for nginx's usual logs)")
	return cmd
}

// checkMachine checks one command line or, if there is none, each systemd service.
func checkMachine(ctx context.Context, args []string, nginxConf string) (checkups []checkup, _ error) {
	if len(args) > 0 {
		findings, err := checkCommand(ctx, args, nginxConf, os.Getenv)
		if err != nil {
			return nil, usageError{err}
		}
		return []checkup{{args[0], findings}}, nil
	}
	units, err := doctor.Units(ctx)
	if err != nil || len(units) == 0 {
		return nil, usagef("%v: give the command line to check, as in 'treetop doctor branch --data ...'", cmp.Or(err, errors.New("no treetop service is enabled")))
	}
	for _, unit := range units {
		if unit.Trouble != nil {
			checkups = append(checkups, checkup{unit.Name, []doctor.Finding{*unit.Trouble}})
			continue
		}
		if len(unit.Args) > 0 && unit.Args[0] == "spool" { // its work is checked with its shipper's
			checkups = append(checkups, checkup{unit.Name, []doctor.Finding{{Check: "running", Level: doctor.OK, Found: "it is running"}}})
			continue
		}
		findings, err := checkCommand(ctx, unit.Args, nginxConf, func(name string) string { return unit.Env[name] })
		if err != nil {
			findings = []doctor.Finding{{Check: "settings", Level: doctor.Problem, Found: err.Error(), Advice: "Mend them in /etc/treetop, and restart it."}}
		}
		checkups = append(checkups, checkup{unit.Name, findings})
	}
	return checkups, nil
}

// checkCommand reads a command line with that command's own flags, and checks what it would run.
func checkCommand(ctx context.Context, args []string, nginxConf string, getenv func(string) string) ([]doctor.Finding, error) {
	cmd, args, err := newRootCommand().Find(args)
	if err != nil || cmd.Name() != "branch" && cmd.Name() != "coordinator" && cmd.Name() != "ship" || cmd.Parent() != cmd.Root() {
		return nil, errors.New("the doctor checks a branch, a coordinator or ship")
	}
	flags := cmd.Flags()
	if err := cmd.ParseFlags(args); err != nil {
		return nil, err
	}
	if err := errors.Join(readVariables(flags, getenv), cmd.ValidateRequiredFlags(), cmd.ValidateArgs(flags.Args())); err != nil {
		return nil, err
	}
	text := func(name string) string { return flags.Lookup(name).Value.String() }
	list := func(name string) []string { return flags.Lookup(name).Value.(pflag.SliceValue).GetSlice() }

	if cmd.Name() == "ship" {
		branch, err := (&serverFlags{servers: list("server"), token: text("token"), caFile: text("ca")}).connect()
		if err != nil {
			return nil, err
		}
		defer branch.Close()
		findings := doctor.Shipper(ctx, ship.Config{
			Log: flags.Arg(0), Rotated: list("rotated"), Dir: text("data"), Name: cmp.Or(text("name"), filepath.Base(flags.Arg(0))), Client: branch,
			Rules: accesslog.Rules{Format: text("format"), Pattern: text("pattern"), Counters: list("counters"), Host: text("host"),
				LogFormats: list("log-format"), Fields: list("fields")},

			Probes: cache.Probes{NginxFormats: nginx.Formats},
		})
		if flags.Arg(0) == "" {
			return findings, nil
		}
		log, err := filepath.Abs(flags.Arg(0))
		if nginxConf != "" || log == "/var/spool/treetop/nginx.spool" || log == "/var/log/nginx/access.log" {
			findings = append(findings, doctor.Nginx(cmp.Or(nginxConf, nginx.Settings), log)...)
		} else if log == "/var/spool/treetop/squid.spool" {
			findings = append(findings, doctor.Squid(squid.Settings, log)...)
		}
		return findings, err
	}
	node := doctor.Node{Dir: text("data"), Identity: text("identity"), Listen: text("listen"), TLSCert: text("tls-cert"), Tokens: text("tokens")}
	if cmd.Name() == "branch" {
		node.UDP, node.Token = list("coordinator"), packagedBranch.tokenFor("http://"+node.Listen)
		node.Getenv = getenv
		return doctor.Branch(ctx, node), nil
	}
	node.UDP = []string{text("listen-branches")}
	return doctor.Coordinator(ctx, node), nil
}

func writeCheckups(w io.Writer, checkups []checkup) error {
	var b strings.Builder
	for _, c := range checkups {
		fmt.Fprintln(&b, c.Of)
		for _, f := range c.Findings {
			level := string(f.Level)
			if f.Level != doctor.OK {
				level = strings.ToUpper(level)
			}
			fmt.Fprintf(&b, "  %-7s  %-9s  %s\n", level, f.Check, display.Safe(f.Found))
			if f.Advice != "" {
				fmt.Fprintf(&b, "%22s%s\n", "", display.Safe(f.Advice))
			}
		}
	}
	_, err := io.WriteString(w, b.String())
	return err
}

func problemsIn(checkups []checkup) error {
	for _, c := range checkups {
		for _, f := range c.Findings {
			if f.Level == doctor.Problem {
				return errors.New("the doctor has found a problem")
			}
		}
	}
	return nil
}
