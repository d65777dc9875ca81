package bench

import (
	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/oracle"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A Report is all that a run measured. Shares run from 0 to 1.
type Report struct {
	Fleet  FleetReport `json:"fleet"`
	Phases []Result    `json:"phases"`
}

// A FleetReport says what was measured, and so what was scaled down.
type FleetReport struct {
	Traffic workload.Spec `json:"traffic"`
	// MeanCounters is how many counters a branch was really loaded with.
	MeanCounters int64   `json:"mean_counters"`
	Links        string  `json:"links"`
	Loss         float64 `json:"loss"`
	Burst        float64 `json:"burst"`
	Bucket       int     `json:"bucket,omitempty"`
	Policed      bool    `json:"policed,omitempty"`
	Uplink       float64 `json:"uplink,omitempty"`
	CrossTraffic float64 `json:"cross_traffic,omitempty"`
	Port         string  `json:"coordinator_port,omitempty"`
	TBF          bool    `json:"tbf,omitempty"`
	Coordinators int     `json:"coordinators"`
	// Hosts is 0 for a simulated fleet.
	Hosts int `json:"hosts"`
	// Cores are those of the host that asked.
	Cores int `json:"cores"`
	// LeftOutHosts were not ready when the run began. LeftOut are their branches, which were taken off the roster.
	LeftOutHosts []int `json:"left_out_hosts,omitempty"`
	LeftOut      []int `json:"left_out_branches,omitempty"`
	// Audit is set once the record of a run on many hosts has been checked.
	Audit *Audit `json:"audit,omitempty"`
}

// An Audit says how far a run on many hosts has shown that acknowledged batches were kept.
// A branch takes a batch only if it holds all earlier ones, and one that asks for an earlier one is among a Result's Problems.
type Audit struct {
	Batches int `json:"batches"`
	// Unconfirmed counts the branches that took no batch after the last phase.
	Unconfirmed int `json:"unconfirmed_branches"`
	// Restarted are the hosts that started again during the run, and Lost those that were silent at its end.
	Restarted []int `json:"restarted_hosts"`
	Lost      []int `json:"lost_hosts"`
}

// A Result is what one phase measured.
type Result struct {
	Name  string `json:"name,omitempty"`
	Phase string `json:"phase"`
	// CutShort means that the record ends within the phase. Links and processes were then not measured.
	CutShort bool `json:"cut_short,omitempty"`
	// Hour numbers the results of a phase of two hours or more, from 1. They keep no Questions.
	Hour    int     `json:"hour,omitempty"`
	Seconds float64 `json:"seconds"`
	// Conditions are the different ones that hosts were under at the end.
	Conditions []Conditions `json:"conditions,omitempty"`
	// MeanOut is how many branches were failing, on average.
	MeanOut float64 `json:"mean_branches_out"`
	// Absences are the times, in seconds from the start, for which hosts were lost.
	Absences [][2]float64 `json:"host_absences,omitempty"`
	// Ports counts the packets at the coordinators' ports, if those have limits.
	Ports emulator.Counts `json:"ports,omitzero"`
	// Restarts counts the hosts that started again during the phase.
	Restarts int `json:"host_restarts,omitempty"`
	// LeadersKilled counts those of etcd.
	LeadersKilled int64 `json:"leaders_killed,omitempty"`
	// Recovery, if a coordinator was killed or an overload ended, is how many seconds
	// later the last small familiar question that waited over slowFamiliar had its reply.
	Recovery *float64 `json:"recovery_seconds,omitempty"`
	// FirstExact, if a coordinator was started again, is how many seconds later the first exact
	// answer about all branches came. It is infinite if none did.
	FirstExact *operators.Figure `json:"first_exact_seconds,omitempty"`
	// All counts the questions of all classes.
	All     operators.Summary `json:"all"`
	Classes []Class           `json:"classes"`
	// LongWaits counts the questions whose Wait is over longWait.
	LongWaits int `json:"long_waits"`
	// Breakdown is nil if no question was answered.
	Breakdown *Breakdown `json:"breakdown,omitempty"`
	// Healthy is as in a Class, over all classes.
	Healthy float64 `json:"healthy_included"`
	// MostLeftOut is the branch that most answers left out while it was healthy, if any did.
	MostLeftOut  string           `json:"most_left_out,omitempty"`
	TimesLeftOut int              `json:"times_left_out,omitempty"`
	Incomplete   []Incompleteness `json:"incomplete,omitempty"`
	// Askers sums up each asker's questions during an overload.
	Askers map[string]operators.Summary `json:"askers,omitempty"`
	Links  LinkUse                      `json:"links"`

	// Coordinators is the most that any one took; Branches and Lab are sums.
	Coordinators Consumption `json:"coordinators"`
	Branches     Consumption `json:"branches"`
	Lab          Consumption `json:"lab"`
	// UpdateRate is the updates that a branch acknowledged each second, on average.
	UpdateRate float64 `json:"update_rate"`
	Emulator   string  `json:"emulator"`
	KeptTime   bool    `json:"emulator_kept_time"`

	// Simulated is set for a simulated fleet. It has no emulator, and of its Consumption only the coordinators' cores, added up.
	Simulated *Simulated `json:"simulated,omitempty"`

	Checked      int     `json:"checked"`
	ListedOnly   int     `json:"checked_listed_only"`
	Wrong        int     `json:"wrong"`
	CheckSeconds float64 `json:"check_seconds"`
	// Problems are what makes the run fail.
	Problems  []string `json:"problems,omitempty"`
	Questions []Record `json:"questions"`
}

// Class returns the class of that name, which has no questions if none was asked.
func (r Result) Class(name string) Class {
	for _, c := range r.Classes {
		if c.Name == name {
			return c
		}
	}
	return Class{Name: name}
}

// Memory returns a coordinator's peak resident size, or in a simulation the most that its scheduler held in the phase.
func (r Result) Memory() int64 {
	if r.Simulated != nil {
		return int64(r.Simulated.Bytes)
	}
	return r.Coordinators.Bytes
}

// Consumption is mean cores and, at the end of the phase, memory: a
// coordinator's peak resident size, and for the others what no file backs.
type Consumption struct {
	Cores float64 `json:"cores"`
	Bytes int64   `json:"bytes"`
}

// LinkUse is the share of the slowest links' rate that all traffic took.
type LinkUse struct {
	Kbps     int     `json:"kbps"`
	MeanUp   float64 `json:"mean_up"`
	MeanDown float64 `json:"mean_down"`
	// The peaks are those of any one such link over any 20 s.
	PeakUp   float64 `json:"peak_up"`
	PeakDown float64 `json:"peak_down"`
	// PeakAny is the same over the links of every rate, either way. Each way is held against its own
	// sustained rate: the real one without faults, whatever the roster says. Busiest describes that link.
	PeakAny float64 `json:"peak_any"`
	Busiest string  `json:"busiest,omitempty"`
	// FullestUp is the most bytes that went up any link in 20 s, of those no faster upwards than Kbps. Fullest names its branch.
	FullestUp int64  `json:"fullest_up"`
	Fullest   string `json:"fullest,omitempty"`
	// PerQuestion is one such link's bytes, both ways, over the number of questions.
	PerQuestion int64 `json:"bytes_per_question"`
	Fleet       Bytes `json:"fleet_bytes"`
}

// A Class sums up the questions of one class. Times are in seconds.
type Class struct {
	Name string `json:"name"`
	operators.Summary

	// Healthy is the share of healthy branches that answers took in. A branch
	// counts as healthy reconnectGrace after its fault ends; in HealthyAtOnce, at once.
	Healthy       float64 `json:"healthy_included"`
	HealthyAtOnce float64 `json:"healthy_included_at_once"`
	// Gap is the median of (upper - lower) / lower over the rows of incomplete answers.
	Gap operators.Figure `json:"median_gap"`

	// Own is the median of the coordinator's own time, and WorstOwn the most.
	Own      float64 `json:"own_p50"`
	WorstOwn float64 `json:"own_worst"`
	// Outside is the median of the time from when a question was due until it reached the
	// coordinator, and from when its answer was ready until the client had read it.
	Outside      float64 `json:"outside_p50,omitempty"`
	WorstOutside float64 `json:"outside_worst,omitempty"`
	// These are medians of the Records' fields of the same names.
	MessageBytes int64 `json:"message_bytes"`
	LinkBytes    int64 `json:"link_bytes,omitempty"`
	FleetBytes   int64 `json:"fleet_bytes,omitempty"`
	// Slowest is the question with the worst wait.
	Slowest Record `json:"slowest"`
}

// A Record is one question.
type Record struct {
	Class string `json:"class"`
	View  string `json:"view"`
	K     int    `json:"k"`
	// At is when it was due, from the start of the phase. Took is how long its
	// reply took from then, and Wait what that counts as.
	At   float64          `json:"at"`
	Took float64          `json:"took"`
	Wait operators.Figure `json:"wait"`

	Error   string                `json:"error,omitempty"`
	Status  client.Status         `json:"status,omitempty"`
	Missing map[client.Reason]int `json:"missing,omitempty"`
	// HealthyMissing are the first few missing branches that had no fault.
	HealthyMissing []client.Missing `json:"healthy_missing,omitempty"`
	// MessageBytes is the coordinator's count for a mean branch, both ways,
	// without packet headers, copies or acknowledgements.
	MessageBytes int64 `json:"message_bytes"`
	// For a question asked on its own, LinkBytes is the mean traffic, both ways,
	// of the slowest links that it used, and FleetBytes that of all links.
	LinkBytes  int64               `json:"link_bytes,omitempty"`
	FleetBytes int64               `json:"fleet_bytes,omitempty"`
	Explain    *client.Explanation `json:"explain,omitempty"`
	oracle.Verdict
}
