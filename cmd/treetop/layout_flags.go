package main

import (
	"github.com/spf13/pflag"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// registerLayout adds the flags that declare a log's layout.
func registerLayout(flags *pflag.FlagSet, rules *accesslog.Rules) {
	flags.StringArrayVar(&rules.LogFormats, "log-format", nil,
		"the lines' `LAYOUT` as nginx's log_format would give it, with $other for a field to pass over; repeat it for several")
	flags.StringSliceVar(&rules.Fields, "fields", nil,
		"`PAIRS` such as host=vhost that name the labelled field of url, key, query, host, method, status, bytes, cache, time, type, origin, client, agent, cacheable or fetch_time; host= means none")
}
