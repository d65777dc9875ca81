package setup

import (
	"path/filepath"
	"slices"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/spool"
)

// TwinLogs returns the other logs to which nginx writes just the requests that it writes to one.
// It leaves out spools, whose overlap with a log the branch deals with.
func (m Machine) TwinLogs(log string) (twins []string) {
	log, err := filepath.Abs(log)
	if err != nil || spool.Is(log) {
		return nil
	}
	for _, n := range m.nginxes() {
		if n.root != "" {
			continue
		}
		top, err := parseNginx(n.settings)
		if err != nil { // a file that cannot be read may name only one of them
			continue
		}
		blocks := blocksIn(top)
		for _, block := range blocks {
			if logs := logsOf(block, nil); slices.Contains(logs, log) {
				twins = append(twins, slices.DeleteFunc(logs, func(other string) bool {
					return other == log || !filepath.IsAbs(other) || spool.Is(other) || !goTogether(blocks, log, other)
				})...)
				break
			}
		}
	}
	return twins
}

func blocksIn(directives crossplane.Directives) (blocks crossplane.Directives) {
	for _, d := range directives {
		if d.IsBlock() {
			blocks = append(append(blocks, d), blocksIn(d.Block)...)
		}
	}
	return blocks
}

// goTogether reports whether each block that names one of two logs writes every request to both.
func goTogether(blocks crossplane.Directives, a, b string) bool {
	namesOne := func(d *crossplane.Directive) bool {
		return !d.IsBlock() && (namesLog(crossplane.Directives{d}, a) || namesLog(crossplane.Directives{d}, b))
	}
	return !slices.ContainsFunc(blocks, func(block *crossplane.Directive) bool {
		logs := logsOf(block, nil)
		return slices.ContainsFunc(block.Block, namesOne) && !(slices.Contains(logs, a) && slices.Contains(logs, b))
	})
}
