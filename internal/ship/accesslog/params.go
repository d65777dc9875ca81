package accesslog

import (
	"bytes"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
)

// CheckParams says what is wrong with the rules for a query's parameters.
func (r Rules) CheckParams() error {
	return item.CheckParams(r.DropQuery, r.DropParams, r.KeepParams)
}

// OrParams returns the rules with the fleet's parameters, unless they say themselves what to keep of a query.
func (r Rules) OrParams(drop, keep []string) Rules {
	if !r.DropQuery && len(r.DropParams)+len(r.KeepParams) == 0 {
		r.DropParams, r.KeepParams = drop, keep
	}
	return r
}

// UseParams has the next lines trimmed as other rules say.
func (p *Parser) UseParams(r Rules) {
	p.rules.DropParams, p.rules.KeepParams = r.DropParams, r.KeepParams
}

// withParams returns a key with just the parameters that the rules keep, in their own order. With none it has no question mark.
func (r *Rules) withParams(key string) string {
	if len(r.DropParams)+len(r.KeepParams) == 0 {
		return key
	}
	path, query, _ := strings.Cut(key, "?")
	kept := slices.DeleteFunc(strings.Split(query, "&"), func(parameter string) bool {
		name, _, _ := strings.Cut(parameter, "=")
		return parameter == "" || r.dropsParam(name)
	})
	if len(kept) == 0 {
		return path
	}
	return path + "?" + strings.Join(kept, "&")
}

// dropsParam reports whether DropParams or KeepParams leave out a parameter, as a key spells its name.
func (r *Rules) dropsParam(name string) bool {
	return matchesParam(r.DropParams, name) || len(r.KeepParams) > 0 && !matchesParam(r.KeepParams, name)
}

func matchesParam(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		start, open := strings.CutSuffix(pattern, "*")
		start = respell(start)
		return name == start || open && strings.HasPrefix(name, start)
	})
}

// SettlesQueries reports whether the rules say what becomes of a query, so that the fleet's do not apply.
func (r Rules) SettlesQueries() bool { return r.DropQuery || len(r.DropParams)+len(r.KeepParams) > 0 }

// MayHaveQuery reports whether one of the next lines has a question mark, or a query in a field of its own.
func (p *Parser) MayHaveQuery(lines []byte) bool {
	if bytes.IndexByte(lines, '?') >= 0 {
		return true
	}
	scout := p.scout()
	scout.NginxFormats = p.NginxFormats
	for r := range scout.Records(lines) {
		if strings.Contains(r.Key, "?") {
			return true
		}
	}
	return false
}
