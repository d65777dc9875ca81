package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
)

// NginxInclude is the line that a block with its own access_log needs. It is a glob, so that nginx
// still starts once the file is gone.
const NginxInclude = "include treetop/*.conf;"

// NginxSettings is the file that Debian's nginx starts from.
const NginxSettings = "/etc/nginx/nginx.conf"

var (
	accessLogLine = regexp.MustCompile(`(?m)^access_log .*\n`)
	logFormat     = regexp.MustCompile(`(?ms)^(log_format \S+) .*?;$`)
	loggingLine   = regexp.MustCompile(`(?m)^(#|access_log |log_subrequest ).*\n`)
)

type nginx struct{ Machine }

func (n nginx) conf() string    { return n.Root + "/etc/nginx/conf.d/treetop-spool.conf" }
func (n nginx) snippet() string { return n.Root + "/etc/nginx/treetop/spool.conf" }

func (n nginx) check(ctx context.Context) error {
	_, err := n.run(ctx, "nginx", "-t")
	return err
}

func (n nginx) install(ctx context.Context) error {
	text, err := n.packaged("nginx")
	if err != nil {
		return err
	}
	return try(map[string]string{n.conf(): text, n.snippet(): accessLogLine.FindString(text)}, func() error {
		if err := n.check(ctx); err != nil {
			return err
		}
		bypasses, err := Bypasses(n.Root+NginxSettings, n.spool("nginx"))
		for _, b := range bypasses {
			n.note("%v, so its requests are not counted. Add to it: %s", b, NginxInclude)
		}
		if err != nil {
			n.note("Cannot tell whether all requests reach the spool: %v", err)
		}
		return nil
	})
}

func (n nginx) uninstall(ctx context.Context) error {
	text, missing := os.ReadFile(n.conf())
	if err := errors.Join(remove(n.snippet()), remove(n.conf())); err != nil || missing != nil || n.check(ctx) == nil {
		return err
	}
	n.note("nginx's other settings may use names from %s, so those stay. Take out each line that has one, and then delete it.", n.conf())
	names := logFormat.ReplaceAllString(loggingLine.ReplaceAllString(string(text), ""), "$1 '';")
	return write(n.conf(), "# Delete this once no other file of nginx's uses these names.\n"+names)
}

func (n nginx) reload(ctx context.Context) error {
	return n.systemctl(ctx, "try-reload-or-restart", "nginx")
}

func (n nginx) beforeCut(log string) error {
	bypasses, err := Bypasses(n.Root+NginxSettings, n.spool("nginx"))
	for _, b := range bypasses {
		if slices.Contains(b.Logs, log) {
			err = errors.Join(err, fmt.Errorf("%v, so its requests would stop counting: add %q to it, and run this again", b, NginxInclude))
		}
	}
	return err
}

func (nginx) afterCut(string) error { return nil }
