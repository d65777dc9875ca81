package coordinator

import (
	"math/big"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"pgregory.net/rapid"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/core/item"
)

func TestBoundsStillHoldAsFloats(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := client.Count(rapid.Uint64().Draw(t, "n"))
		exact, lower, upper := new(big.Float).SetUint64(uint64(n)), toFloat(n, big.ToNegativeInf), atMost(&n)
		if big.NewFloat(lower).Cmp(exact) > 0 || big.NewFloat(upper).Cmp(exact) < 0 || n < 1<<53 && lower != upper {
			t.Fatalf("%d is served as %f to %f", n, lower, upper)
		}
	})
}

func TestTokensStayOutOfLabels(t *testing.T) {
	hash := regexp.MustCompile(`~[0-9a-f]{12}`)
	seen := map[string]bool{}
	for key, want := range map[string]string{
		"/a/a-long-path-with=signs&more":              "/a/a-long-path-with=signs&more",
		"/cart;jsessionid=0A1B2C3D4E?a=b":             "/cart;jsessionid=HASH?a=b",
		"/hdntl=exp=1~hmac=00ff/w=640/s.ts":           "/hdntl=HASH/w=640/s.ts",
		"/v/eyJhbGciOiJIUzI1NiJ9.e30.c2ln/s.ts":       "/v/eyJHASH/s.ts",
		"/v/token:eyJhbGciOiJIUzI1NiJ9.e30.c2ln/s.ts": "/v/token:eyJHASH/s.ts",
		"/v/s.ts;eyJhbGciOiJIUzI1NiJ9.e30.c2ln":       "/v/s.ts;eyJHASH",
		"/v/token%3D39dd0a77c1/s.ts":                  "/v/token%3DHASH/s.ts",
		"/v/s.ts;sig=ab/39dd0a77c1":                   "/v/s.ts;sig=HASH",
		"/v/token=ab/39dd0a77c1+/s.ts":                "/v/token=ab/HASH/s.ts",
		"/v/token%3Dab/39dd0a77c1/s.ts":               "/v/token%3Dab/HASH/s.ts",
		"/s.ts?eyJhbGciOiJIUzI1NiJ9.e30.c2ln=1":       "/s.ts?eyJHASH1",
		"/p?id=12345678&v=&w":                         "/p?id=12345678&v=&w",
		"/s.ts?id=1&token=39dd0a77c1":                 "/s.ts?id=1&token=HASH",
		"/s.ts?id=1&token=39dd0a77c2":                 "/s.ts?id=1&token=HASH",
		"/s.ts?c2VjcmV0c2VjcmV0MQ==":                  "/s.ts?HASH",
		"/s.ts?hdnts=exp=1~hmac=00ff&a=b":             "/s.ts?hdnts=HASH&a=b",
	} {
		label := maskTokens(item.Secret{}, key)
		if got := hash.ReplaceAllString(label, "HASH"); got != want || seen[label] {
			t.Errorf("%s is shown as %s, want a new %s", key, label, want)
		}
		seen[label] = true
		if label != key && maskTokens(item.Secret{}, label) == label {
			t.Errorf("a visitor can ask for %s, and so make two series alike", label)
		}
	}
}

func TestMostSeriesIsEnoughForAnAnswerWithEverything(t *testing.T) {
	one, half := client.Count(1), 0.5
	bounds := client.Bounds{Lower: one, Upper: &one}
	for _, before := range []*client.Earlier{nil, {}} {
		q := &question.Request{}
		q.K, q.Also = 1, q.Also.With(1)
		if before != nil {
			q.Also = q.Also.With(item.Before)
		}
		a := &client.Answer{
			By: "requests", Branches: 100, Answered: &client.Turnout{}, Missing: make([]client.Missing, 100),
			TrafficIsEstimate: true, Since: &time.Time{}, Before: before,
			Items: []client.Item{{
				Also:     map[string]client.Bounds{"misses": bounds},
				Answered: &client.Answered{HitRatio: &half, ByteHitRatio: &half}, AmongAnswered: &bounds,
			}},
		}
		if before != nil {
			a.Items[0].Before = &bounds
		}
		a.PartlyCounted = map[string]client.PartialCount{"requests": {}, "misses": {}}
		series := 2 // up and age_seconds
		collectAnswer(&engine.Answer{Answer: a}, func(*prometheus.Desc, float64, ...string) { series++ }, strings.Clone)
		if most := mostSeries(q); series != most {
			t.Errorf("with the earlier window %v there are %d series, and room for %d", before, series, most)
		}
	}
}
