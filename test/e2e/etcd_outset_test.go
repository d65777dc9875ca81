//go:build e2e

package e2e

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
)

// A slowRead is a fleet in which far's line to etcd can be held. Only the branch w is at near alone.
// So far learns of near's changes by its read, and not before. The branch z is away, and the questions ask for it.
type slowRead struct {
	*rig
	near, far, a1, a2 node
	stalled           atomic.Bool
	where             string
}

func unheard(c *coordinator.Config) { c.Advertise = "127.0.0.1:1" }

func newSlowRead(t *testing.T, near ...func(*coordinator.Config)) *slowRead {
	s := &slowRead{rig: newSerialRig(t, 2, "a1", "a2", "w", "z"), where: "&where=region=a&where=region=z"}
	etcd := s.stallableEtcd(&s.stalled)
	s.near, s.far = s.coordinator(0, append(near, answeringAlone)...), s.farFromEtcd(1, etcd)
	s.a1, s.a2 = s.branch("a1", s.dialling(1)), s.branch("a2", s.dialling(1))
	s.branch("w", s.dialling(0))
	s.a1.send("p", 1, "/a", 1)
	s.a2.send("p", 1, "/b", 10)
	s.near.awaitTop("where=region=w", "exact")
	s.far.awaitTop("where=region=a", "exact /b=10 /a=1")
	return s
}

// leaveOutZ closes the branch that is away, and has the questions ask for the open ones.
func (s *slowRead) leaveOutZ() {
	s.closeBranch(s.far, "z")
	s.where += "&where=open=now"
}

func (s *slowRead) closeBranch(at node, name string) {
	must(at.api.ChangeClosures(s.Context(), client.ClosureChange{Branches: []string{name}, Closure: client.Closure{Since: time.Now().Add(-time.Hour)}}))(s)
}

// A gist is what two replies to one question have in common, if the branches have taken nothing in between.
type gist struct {
	Status        string
	Unverified    *struct{}
	RosterVersion int64 `json:"roster_version"`
	Missing       []struct{ Branch, Reason string }
	Closed        []struct{ Branch string }
	WrittenOff    []struct{ Branch string } `json:"written_off"`
	Items         []struct{ Key, Lower, Upper, Total any }
	Lower         any
	Groups        []struct{ Name, Counters any }
	Points        []struct {
		Status  any
		Missing []struct{ Branch, Reason string }
	}
}

type slowReply struct {
	gist
	code, rounds, earlierRounds int
}

var everyKindOfQuestion = []string{
	"top?k=5", "top?k=5", "top?k=5&max_age=1h", "top?k=2&plan=tput", "item?key=/b", "traffic?group=name", "history?key=/b&points=2",
}

func (s *slowRead) ask(question string) (got slowReply) {
	code, text := s.far.do("GET", "/v1/"+question+"&wait=1s"+s.where, "")
	var rounds struct {
		Rounds  int
		Earlier int `json:"earlier_rounds"`
	}
	if err := errors.Join(json.Unmarshal([]byte(text), &rounds), json.Unmarshal([]byte(text), &got.gist)); err != nil && code == 200 {
		s.Errorf("%s: %v", question, err)
	}
	got.code, got.rounds, got.earlierRounds = code, rounds.Rounds, rounds.Earlier
	return got
}

// askThrough holds the store, has a change made, and asks each kind of question. It lets the store go once ready has returned.
// The replies are nil if the machine was so slow that far gave up its read.
func (s *slowRead) askThrough(change, ready func()) []slowReply {
	s.stalled.Store(true)
	change()
	replies := make([]slowReply, len(everyKindOfQuestion))
	var asking sync.WaitGroup
	for i, question := range everyKindOfQuestion {
		asking.Go(func() { replies[i] = s.ask(question) })
	}
	ready()
	gaveUp := s.far.gauge("treetop_ledger_up") == 0
	s.stalled.Store(false)
	asking.Wait()
	for _, got := range replies {
		gaveUp = gaveUp || got.Unverified != nil
	}
	if gaveUp {
		return nil
	}
	return replies
}

// untilInTime repeats a story in which far has given up its read.
func untilInTime(t *testing.T, story func() (*slowRead, []slowReply)) (*slowRead, []slowReply) {
	for range 5 {
		if s, replies := story(); replies != nil {
			return s, replies
		}
	}
	t.Fatal("the read always fails before the rounds have been made")
	return nil, nil
}

// awaitRounds returns once far's engine has answered all four rankings, or has given up its read.
func (s *slowRead) awaitRounds(answered float64) {
	s.eventually(func() error {
		if s.rankings() < answered+4 && s.far.gauge("treetop_ledger_up") == 1 {
			return errors.New("the rounds have not gone ahead of the read")
		}
		return nil
	})
}

func (s *slowRead) rankings() float64 {
	return s.far.gauge(`treetop_questions_total\{outcome="exact"\}`) + s.far.gauge(`treetop_questions_total\{outcome="incomplete"\}`)
}

// loseCountedBatch has near count a batch of a2, and then brings a2 back to far on a disk that lacks it.
func (s *slowRead) loseCountedBatch() {
	s.a2.stop()
	s.copyDir("old", "a2")
	s.a2 = s.branch("a2", s.dialling(0))
	s.a2.send("p", 2, "/b", 100)
	s.near.awaitTop("where=name=a2", "exact /b=110")
	s.a2.stop()
	s.copyDir("a2", "old")
	s.a2 = s.branch("a2", s.dialling(1))
	s.far.await("a2", client.StateUp)
}

// acceptLoss has near write off a2's disk, whose last report bounds it at far.
func (s *slowRead) acceptLoss() {
	s.a2.stop()
	s.wipe("a2")
	s.a2 = s.branch("a2", s.dialling(0))
	s.near.await("a2", client.StateBehind, "behind")
	must(s.near.api.AcceptLoss(s.Context(), "a2", "the disk died"))(s)
}

func settingRoster(text string) func(*slowRead) {
	return func(s *slowRead) {
		must(s.near.api.SetRoster(s.Context(), []byte("name,kbps,region\nw,100000,w\nz,100000,z\n"+text), client.RosterEdit{Overwrite: true, Remove: true}))(s)
	}
}

var changesBehindASlowRead = map[string]struct {
	change func(*slowRead)
	// want is the summary of a ranking of region a.
	want string
	// stands means that rounds which went ahead are not repeated, and takesAway that far loses a branch before its read.
	stands, takesAway bool
}{
	"nothing":           {change: func(s *slowRead) { s.a1.send("p", 2, "/a", 1) }, want: "exact /b=10 /a=2", stands: true},
	"a branch is added": {change: settingRoster("a1,100000,a\na2,100000,a\na3,100000,a\n"), want: "incomplete a3:unreachable"},
	"one is removed":    {change: settingRoster("a1,100000,a\n"), want: "exact /a=1"},
	"one is relabelled": {change: settingRoster("a1,100000,x\na2,100000,a\n"), want: "exact /b=10"},
	"one is closed":     {change: func(s *slowRead) { s.closeBranch(s.near, "a2") }, want: "exact /b=10 /a=1"},
	"one is revoked": {change: func(s *slowRead) {
		s.near.wantReply("POST", "/v1/revocations", revoking(s.serialOf("a2")), 200, "")
	}, want: "incomplete a2:unreachable"},
	"a setting is changed": {change: func(s *slowRead) {
		must(s.near.api.SetSettings(s.Context(), client.Settings{MinCoverage: "30%"}))(s)
	}, want: "exact /b=10 /a=1"},
	"a counted batch is lost": {change: (*slowRead).loseCountedBatch, want: "incomplete a2:behind"},
	"a loss is accepted":      {change: (*slowRead).acceptLoss, want: "incomplete a2:unreachable", takesAway: true},
}

// wantAsAfterTheRead checks the ranking of region a, and that each kind of question now gets the reply that it got through the slow read.
func (s *slowRead) wantAsAfterTheRead(replies []slowReply, ranking string, mayBeKept bool) {
	if got := summary(must(s.far.api.Top(s.Context(), client.Question{Where: []string{"region=a"}, Wait: time.Second}))(s)); !strings.HasPrefix(got, ranking) {
		s.Errorf("after the read the answer is %q, want %q", got, ranking)
	}
	for i, got := range replies {
		question := everyKindOfQuestion[i]
		// A kept answer may be from before the batch.
		if want := s.ask(question); got.code != 200 || want.code != 200 || !reflect.DeepEqual(got.gist, want.gist) && !(mayBeKept && i == 2) {
			s.Errorf("%s got %+v, and after the read %+v", question, got, want)
		}
	}
}

func TestWithABranchAwayRoundsGoAheadOfASlowReadAndStandOnlyIfItChangesNothing(t *testing.T) {
	for name, c := range changesBehindASlowRead {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, replies := untilInTime(t, func() (*slowRead, []slowReply) {
				s := newSlowRead(t, unheard)
				answered := s.rankings()
				return s, s.askThrough(func() { c.change(s) }, func() { s.awaitRounds(answered) })
			})
			s.wantAsAfterTheRead(replies, c.want, c.stands)
			if repeated := replies[0].earlierRounds+replies[1].earlierRounds+replies[3].earlierRounds > 0; repeated == c.stands {
				t.Errorf("the replies are %+v", replies)
			}
		})
	}
}

// giveRoundsTime lets questions outwait the 0.1 s after which rounds could go ahead. Rounds that wait give no sign of it.
func giveRoundsTime() { time.Sleep(time.Second) }

func TestWithAllBranchesReachableASlowReadRepeatsNoRounds(t *testing.T) {
	for name, c := range changesBehindASlowRead {
		if c.takesAway {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, replies := untilInTime(t, func() (*slowRead, []slowReply) {
				s := newSlowRead(t, unheard)
				s.leaveOutZ()
				return s, s.askThrough(func() { c.change(s) }, giveRoundsTime)
			})
			s.wantAsAfterTheRead(replies, c.want, c.stands)
			for i, got := range replies {
				if got.rounds > 3 || got.earlierRounds > 0 {
					t.Errorf("%s took %d rounds, %d of them before it was asked again", everyKindOfQuestion[i], got.rounds, got.earlierRounds)
				}
			}
		})
	}
}

func TestRoundsStandThoughAnotherCoordinatorHasSeenLaterBatches(t *testing.T) {
	t.Parallel()
	_, replies := untilInTime(t, func() (*slowRead, []slowReply) {
		s := newSlowRead(t, unheard)
		s.a2.stop()
		s.a2 = s.branch("a2")
		// Each coordinator comes to know all that the other has seen of the branch's hellos.
		for _, c := range []node{s.near, s.far, s.near, s.far, s.near, s.far} {
			c.awaitTop("where=name=a2", "exact /b=10")
		}
		answered := s.rankings()
		return s, s.askThrough(func() {}, func() {
			s.awaitRounds(answered)
			s.a2.send("p", 2, "/b", 100)
			s.near.awaitTop("where=name=a2", "exact /b=110")
		})
	})
	for i, got := range replies {
		missing := got.Missing
		for _, point := range got.Points {
			missing = append(missing, point.Missing...)
		}
		missing = slices.Compact(missing)
		if len(missing) != 1 || missing[0].Branch != "z" || got.earlierRounds > 0 {
			t.Errorf("%s got %+v", everyKindOfQuestion[i], got)
		}
	}
}

func TestRoundsWaitForAChangeThatAnotherCoordinatorTellsOf(t *testing.T) {
	t.Parallel()
	_, replies := untilInTime(t, func() (*slowRead, []slowReply) {
		s := newSlowRead(t)
		s.where = "&where=region!=w" // the change removes z
		s.eventually(func() error {
			if all := must(s.far.api.Coordinators(t.Context()))(t).Coordinators; len(all) < 2 || all[1].Role == client.RoleUnreachable {
				return errors.New("far does not hear near")
			}
			return nil
		})
		return s, s.askThrough(func() {
			must(s.near.api.SetRoster(t.Context(), rosterOf("a1", "a2", "w"), client.RosterEdit{Remove: true}))(t)
			time.Sleep(time.Second) // for a beat
		}, giveRoundsTime)
	})
	if got := replies[0]; got.Status != "exact" || got.RosterVersion != 2 || got.earlierRounds > 0 {
		t.Errorf("the answer is %+v", got)
	}
}
