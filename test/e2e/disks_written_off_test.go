//go:build e2e

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func writtenOffAt(all []client.WriteOff) string {
	var names []string
	for _, w := range all {
		names = append(names, w.Branch)
	}
	return strings.Join(names, " ")
}

// wantWrittenOff checks which branches the answer to each of some questions names.
func (n node) wantWrittenOff(want string, queries ...string) {
	n.Helper()
	for _, query := range queries {
		if got := writtenOffAt(n.top(query).WrittenOff); got != want {
			n.Errorf("%q names losses at %q, want %q", query, got, want)
		}
	}
}

// loseADisk has truro lose all that it counted in hour 0. That is accepted in hour 2, and the clock is left in hour 4.
func loseADisk(r *rig, c node) (truro node) {
	leeds := r.branch("leeds")
	truro = r.branch("truro")
	c.await("leeds", client.StateUp)
	c.await("truro", client.StateUp)
	leeds.send("p", 1, "/b", 1)
	r.setHour(0)
	leeds.send("p", 2, "/a", 10)
	truro.send("p", 1, "/a", 1000)
	c.want("", "exact /a=1010 /b=1")
	c.wantWrittenOff("", "")
	truro.stop()
	r.wipe("truro")
	r.setHour(2)
	truro = r.branch("truro")
	c.await("truro", client.StateBehind, "behind")
	must(c.api.AcceptLoss(r.Context(), "truro", "the disk died"))(r.T)
	truro.send("q", 1, "/a", 1)
	r.setHour(4)
	return truro
}

func TestEveryKindOfAnswerNamesADeadDisk(t *testing.T) {
	r := newRig(t, 1, "leeds", "truro")
	r.setHour(-1)
	c := r.coordinator(0, r.standing("all k=1&wait=1m\nshops traffic?group=name"))
	loseADisk(r, c)

	got := c.want("", "exact /a=11 /b=1")
	if len(got.WrittenOff) != 1 || got.WrittenOff[0].Since != nil || got.WrittenOff[0].Until.Sub(noon).Truncate(time.Hour) != 2*time.Hour {
		t.Errorf("the losses are %+v, want truro's, up to hour 2", got.WrittenOff)
	}
	c.wantWrittenOff("truro", "", "max_age=10m", "prefix=/none", "by=requests&depth=1", window(0, 1), window(2, 100))
	c.wantWrittenOff("", "where=name=leeds", window(3, 4), window(3, 100))
	if late := c.top(window(0, 1)).LateStart; late.WrittenOff != 1 || len(late.Examples) > 0 {
		t.Errorf("the dead disk passes for a late start: %+v", late)
	}
	if got := c.top(window(3, 4) + "&compare=3h"); writtenOffAt(got.WrittenOff) != "truro" || writtenOffAt(got.Before.WrittenOff) != "truro" || got.Comparable() {
		t.Errorf("a comparison with the lost hour names %+v, and before that %+v", got.WrittenOff, got.Before.WrittenOff)
	}
	c.wantWrittenOff("truro", window(3, 4)+"&compare=3h&sort=rise")

	const named = `"written_off":[{"branch":"truro","until":`
	c.wantReply("GET", "/v1/item?key=/a", "", 200, named)
	for _, q := range []client.Question{{}, {Since: noon, Until: noon.Add(time.Hour)}} {
		traffic := must(c.api.Traffic(t.Context(), client.TrafficQuestion{Question: q, Sort: "name"}))(t)
		if writtenOffAt(traffic.WrittenOff) != "truro" || traffic.Total.WrittenOff != 1 || traffic.Groups[0].WrittenOff != 0 || traffic.Groups[1].WrittenOff != 1 {
			t.Errorf("traffic is %+v", traffic)
		}
	}
	var points []string
	for _, p := range must(c.api.History(t.Context(), client.HistoryQuestion{Key: "/a", Points: 5}))(t).Points {
		points = append(points, writtenOffAt(p.WrittenOff))
	}
	if got := strings.Join(points, ","); got != "truro,truro,truro,," {
		t.Errorf("the points of a history name %q", got)
	}
	c.awaitReply("/metrics/standing", `treetop_standing_written_off_branches{question="all"} 1`)
	c.awaitReply("/metrics/branches", `treetop_traffic_written_off_branches{branch="truro"`)
	c.awaitReply("/v1/standing/all", named)
}

func TestADeadDiskIsNamedWhileItsBranchIsAway(t *testing.T) {
	for _, form := range []string{"same coordinator", "restarted", "another on etcd", "on a third disk"} {
		t.Run(form, func(t *testing.T) {
			r := newRig(t, 2, "leeds", "truro")
			if form == "another on etcd" {
				r.useEtcd()
			}
			r.setHour(-1)
			c := r.coordinator(0)
			truro := loseADisk(r, c)
			if form == "on a third disk" { // which gets all that the second had, and so writes nothing off
				truro.stop()
				r.wipe("truro")
				truro = r.branch("truro")
				truro.send("q", 1, "/a", 1)
				c.awaitTop("", "exact /a=11 /b=1")
				c.wantWrittenOff("truro", "")
			}
			truro.stop()
			switch form {
			case "restarted":
				c.stop()
				c = r.coordinator(0)
			case "another on etcd":
				c = r.coordinator(1)
			}
			c.await("truro", client.StateDown)
			c.wantWrittenOff("truro", "", window(0, 1))
			c.wantWrittenOff("", window(3, 4))
		})
	}
}

func TestAnAcceptedGapIsNamedByTheAnswersThatItTouches(t *testing.T) {
	r := newRig(t, 1, "a")
	r.setHour(0)
	c, a := r.coordinator(0), r.branch("a")
	c.await("a", client.StateUp)
	a.send("p", 1, "/a", 3)
	// A mark has room for fewer periods than these, yet the hours between them are not named.
	const gaps = 10
	for i := range gaps {
		r.setHour(2*i + 1)
		since := noon.Add(time.Duration(2*i+1)*time.Hour + time.Minute).Unix()
		a.send("p", i+2, "/a", 0)
		a.wantReply("POST", fmt.Sprint("/v1/updates?producer=log&batch=", i+1), "key\trequests\n", 200, "",
			"Treetop-Lines", fmt.Sprintf(`{"gaps":[{"since":%d,"until":%d,"reason":"truncated"}]}`, since, since+60))
	}
	r.setHour(2*gaps + 1)
	c.awaitTop("", "incomplete a:behind")
	c.wantWrittenOff("", "", window(1, 2))

	must(c.api.AcceptGaps(t.Context(), "a", "the log was cut"))(t)
	c.want("", "exact /a=3")
	c.wantWrittenOff("a", "", "max_age=10m")
	for hour := range 2 * gaps {
		c.wantWrittenOff(strings.Repeat("a", hour%2), window(hour, hour+1))
	}
}
