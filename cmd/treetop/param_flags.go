package main

import (
	"github.com/spf13/pflag"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// registerParams adds the flags that trim a key's query. They count a signed URL as its object, and save a key for each signature; how many
// was not measured. They are off because what is cut cannot be had back. Give them alike to every shipper and import, if queries carry tokens (journal 502).
func registerParams(flags *pflag.FlagSet, rules *accesslog.Rules) {
	flags.StringSliceVar(&rules.DropParams, "drop-param", nil, "take these parameters out of each key's query: `NAMES` such as token,sig,utm_*")
	flags.StringSliceVar(&rules.KeepParams, "keep-param", nil, "keep only these parameters of each key's query: `NAMES` such as id,v")
}
