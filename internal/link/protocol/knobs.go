package protocol

import (
	"os"
	"strconv"
)

func knob(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return usual
}

func init() {
	longestRider = int(knob("RIDER", float64(longestRider)))
	mostStake = knob("STAKE", mostStake)
	copiesPart = knob("CPART", copiesPart)
	brief = int(knob("BRIEF", 0))
	copyWait = seconds(knob("CWAIT", copyWait.Seconds()))
	parityQuota.limit = knob("PLIMIT", parityQuota.limit)
	parityQuota.keep = knob("PKEEP", parityQuota.keep)
	quotas[ordinaryQuota].keep = knob("OKEEP", quotas[ordinaryQuota].keep)
	quotas[briefQuota].keep = knob("BKEEP", quotas[briefQuota].keep)
	quotas[backgroundQuota].limit = knob("GLIMIT", quotas[backgroundQuota].limit)
	quotas[backgroundQuota].keep = knob("GKEEP", quotas[backgroundQuota].keep)
}

var brief int
