package doctor

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"

	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/setup"
	"github.com/fernway/treetop/internal/ship/spool"
)

// Shipper checks a shipper: its disk, its branch, and the last lines of its log.
func Shipper(ctx context.Context, config ship.Config) []Finding {
	const c = check("branch")
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reached := c.ok("it answers")
	if _, err := config.Client.ExpectedBatch(ctx, config.Name); err != nil {
		reached = c.fail(err.Error(), "Start the branch, or check --server and --token. Nothing is lost while the logs remain.")
	}
	findings := []Finding{checkDisk(config.Dir), reached}
	if config.Log == "" { // its lines come over HTTP
		return findings
	}
	return append(findings, checkLog(config)...)
}

func checkLog(config ship.Config) (findings []Finding) {
	const log, format = check("log"), check("format")
	const recipe = "See 'treetop ship --help' for the formats."
	sample, err := ship.Look(config)
	if spool.Is(config.Log) {
		findings = checkSpool(config.Log)
	}
	if err != nil {
		return append(findings, log.fail(err.Error(), "Check the log's path, and that the cache writes it and the shipper may read it."))
	}
	if !spool.Is(config.Log) {
		files := "files"
		if sample.Files == 1 {
			files = "file"
		}
		findings = append(findings, log.ok("%s has %d %s; with a spool, a rotation could never cause a gap", config.Log, sample.Files, files))
	}
	path, _ := filepath.Abs(config.Log) // Look has reported a failure
	if daemons, expected := setup.Probes(path, slog.New(slog.DiscardHandler)).LogDaemons(path); daemons != "" || expected {
		findings = append(findings, check("squid").warn("Squid writes "+path+" through a daemon, which drops its last lines when it ends, so each reload or restart is a gap",
			"Run 'treetop spool setup squid', or change daemon: to stdio: in Squid's access_log line."))
	}

	lines := sample.Counted + sample.Ignored + sample.Bad
	switch {
	case lines == 0:
		return append(findings, format.warn("the log has no lines to check", "Send a request through the cache. If none is logged, the cache writes elsewhere, or its logger is not running."))
	case sample.Unclear != nil:
		found, advice, _ := strings.Cut(sample.Unclear.Error(), "\n")
		advice = strings.ReplaceAll(advice, "\n", "  ") // a newline would be shown escaped, as part of the flag
		return append(findings, format.fail(found, strings.TrimSpace("Its lines wait until the shipper has that flag. "+advice)))
	// Port scans leave a few bad lines in any log.
	case 2*sample.Bad > lines:
		found := fmt.Sprintf("%d of the last %d lines cannot be understood (%v), such as %q", sample.Bad, lines, sample.WhyBad, sample.FirstBad)
		return append(findings, format.fail(found, "They are skipped. Make --log-format or --pattern fit the log. "+recipe))
	case len(sample.Uncounted) > 0:
		findings = append(findings, format.warn("some lines say nothing of "+strings.Join(sample.Uncounted, ", "), "Add the cache status and the size to the log's format. "+recipe))
	default:
		findings = append(findings, format.ok("%d of the last %d lines are understood", lines-sample.Bad, lines))
	}
	if sample.Hostless {
		findings = append(findings, format.warn("its keys have no host, so they differ from those of a cache that logs one", "Add the host to the log's format, or give --host. "+recipe))
	}
	return findings
}
