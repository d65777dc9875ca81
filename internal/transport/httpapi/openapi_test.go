package httpapi_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/sys/adminsocket"
)

const tsv = "text/tab-separated-values"

func loadDocument(t *testing.T) *openapi3.T {
	document, err := openapi3.NewLoader().LoadFromFile("openapi.yaml")
	if err == nil {
		err = document.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return document
}

// operations returns "METHOD /path at node" for all that the document describes.
func operations(document *openapi3.T) (all []string) {
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			for _, node := range operation.Tags {
				all = append(all, method+" "+path+" at "+node)
			}
		}
	}
	slices.Sort(all)
	return all
}

func TestEveryRouteIsDocumented(t *testing.T) {
	route := regexp.MustCompile(`\.(?:Handle|HandleTrusted|Mount)\("([A-Z]+ /[^"]*)"`)
	forPeople := regexp.MustCompile(` /(\{\$\}|static/|debug/|auth/)`)
	var served []string
	for node, folder := range map[string]string{"branch": "branch", "coordinator": "coordinator", "shipper": "ship/receive"} {
		own, _ := filepath.Glob("../../" + folder + "/*.go")
		shared, _ := filepath.Glob("*.go")
		for _, file := range slices.Concat(own, shared) {
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			for _, m := range route.FindAllStringSubmatch(string(text), -1) {
				if !strings.HasSuffix(file, "_test.go") && !forPeople.MatchString(m[1]) {
					served = append(served, strings.Replace(m[1], "...}", "}", 1)+" at "+node)
				}
			}
		}
	}
	slices.Sort(served)
	if documented := operations(loadDocument(t)); !slices.Equal(served, documented) {
		t.Errorf("served:\n%s\ndocumented:\n%s", strings.Join(served, "\n"), strings.Join(documented, "\n"))
	}
}

// forbidUnknownFields makes a reply invalid if it has a field that the document
// leaves out. The published document must let later versions add some.
func forbidUnknownFields(ref *openapi3.SchemaRef) {
	if ref == nil {
		return
	}
	s := ref.Value
	if len(s.Properties) > 0 && s.AdditionalProperties.Schema == nil {
		s.AdditionalProperties.Has = new(false)
	}
	for _, property := range s.Properties {
		forbidUnknownFields(property)
	}
	forbidUnknownFields(s.Items)
	forbidUnknownFields(s.AdditionalProperties.Schema)
}

// An auditor calls real nodes, and holds each exchange against the document.
type auditor struct {
	*testing.T
	router routers.Router
	urls   map[string]string // by tag
	// succeeded lists the operations that have given a 200.
	succeeded []string
}

func (a *auditor) call(node, method, target, contentType, body string, want int) []byte {
	a.Helper()
	request, err := http.NewRequestWithContext(a.Context(), method, a.urls[node]+target, strings.NewReader(body))
	if err != nil {
		a.Fatal(err)
	}
	if contentType != "" {
		request.Header.Set("Content-Type", contentType)
	}
	route, parameters, err := a.router.FindRoute(request)
	if err != nil {
		a.Fatalf("%s %s: %v", method, target, err)
	}
	options := &openapi3filter.Options{IncludeResponseStatus: true, SkipSettingDefaults: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	asked := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: options}
	if want == http.StatusOK {
		if err := openapi3filter.ValidateRequest(a.Context(), asked); err != nil {
			a.Errorf("%s %s: the request: %v", method, target, err)
		}
		a.succeeded = append(a.succeeded, method+" "+route.Path+" at "+node)
	}
	reply, err := adminsocket.Follow(http.DefaultTransport).RoundTrip(request)
	if err != nil {
		a.Fatal(err)
	}
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	if err != nil || reply.StatusCode != want {
		a.Fatalf("%s %s: got %d %s, %v; want %d", method, target, reply.StatusCode, content, err, want)
	}
	if response := route.Operation.Responses.Status(want); response != nil {
		for _, media := range response.Value.Content {
			forbidUnknownFields(media.Schema)
		}
	}
	answered := &openapi3filter.ResponseValidationInput{RequestValidationInput: asked, Status: want, Header: reply.Header, Options: options}
	if err := openapi3filter.ValidateResponse(a.Context(), answered.SetBodyBytes(content)); err != nil {
		a.Errorf("%s %s: the reply %.600s: %.400s", method, target, content, err)
	}
	return content
}

func (a *auditor) get(node, target string, want int) []byte {
	a.Helper()
	return a.call(node, http.MethodGet, target, "", "", want)
}

// await asks the coordinator until its reply holds want.
func (a *auditor) await(target, want string) {
	a.Helper()
	for deadline := time.Now().Add(time.Minute); !bytes.Contains(a.get("coordinator", target, 200), []byte(want)); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			a.Fatalf("%s never held %s", target, want)
		}
	}
}

// auditShipper uses a fleet of its own, since it leaves a gap and a feed.
func (a *auditor) auditShipper() {
	fleet := launchtest.Start(a, launch.Spec{Branches: 1, Links: launch.NoLinks})
	address, err := fleet.NewAddress()
	if err != nil {
		a.Fatal(err)
	}
	a.urls["shipper"] = "http://" + address
	args := []string{"treetop", "ship", "--receive", "--listen", address, "--data", filepath.Join(fleet.Dir, "outbox"), "--server", fleet.Branches[0].URL}
	shipper := fleet.AddGuest("shipper", launchtest.Binary(a), args, a.urls["shipper"]+"/healthz")
	if err := errors.Join(shipper.Start(), shipper.WaitReady(a.Context())); err != nil {
		a.Fatal(err)
	}
	for _, path := range []string{"/healthz", "/metrics", "/openapi.yaml"} {
		a.get("shipper", path, 200)
	}
	a.call("shipper", "POST", "/v1/lines", "application/json", `[{"url": "/a", "status": 200, "bytes": 1, "cache": "HIT"}]`, 200)
	a.call("shipper", "POST", "/v1/logs", "application/json", `{"resourceLogs": []}`, 200)
	a.call("shipper", "POST", "/v1/logs", "text/plain", "a line", 400)
}

func TestTheNodesKeepToTheDocument(t *testing.T) {
	t.Parallel()
	openapi3filter.RegisterBodyDecoder(tsv, openapi3filter.PlainBodyDecoder)
	document := loadDocument(t)
	router, err := legacy.NewRouter(document)
	if err != nil {
		t.Fatal(err)
	}
	standing := filepath.Join(t.TempDir(), "standing")
	if err := os.WriteFile(standing, []byte("hot k=3&also=misses\nnowhere where=region=x\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks, CoordinatorArgs: []string{"--standing", standing}})
	branch := fleet.Branches[0]
	a := &auditor{T: t, router: router, urls: map[string]string{"branch": branch.URL, "coordinator": fleet.Coordinators[0].URL}}
	for node := range a.urls {
		for _, path := range []string{"/healthz", "/readyz", "/metrics", "/openapi.yaml"} {
			a.get(node, path, 200)
		}
	}
	a.auditShipper()

	const batch = "key\trequests\tbytes_saved\n/a\t3\t18432\n"
	a.call("branch", "POST", "/v1/updates?producer=p&batch=1", tsv, batch, 200)
	a.call("branch", "POST", "/v1/updates?producer=p&batch=1", tsv, batch, 200)
	a.call("branch", "POST", "/v1/updates?producer=p&batch=1", tsv, batch+"/b\t1\t1\n", 412)
	a.call("branch", "POST", "/v1/updates?producer=p&batch=3", tsv, batch, 409)
	a.call("branch", "POST", "/v1/updates", "application/json", `{"updates": [{"key": "/b", "requests": 1, "bytes_saved": 7}]}`, 200)
	a.call("branch", "POST", "/v1/updates", "text/plain", batch, 415)
	a.call("branch", "POST", "/v1/updates?producer=p&batch=2", tsv, batch, 200)
	a.get("branch", "/v1/producers/p", 200)
	a.get("branch", "/v1/shippers/p", 200)
	a.call("branch", "PUT", "/v1/feeds/gone", "", "", 200)
	a.call("branch", "DELETE", "/v1/feeds/gone", "", "", 200)
	a.call("branch", "PUT", "/v1/refusals/refused?sender=s&problem=none", "", "", 200)
	a.call("branch", "DELETE", "/v1/feeds/refused", "", "", 200)
	a.call("branch", "PUT", "/v1/feeds/nginx?caught_up=false&problem=none", "", "", 200)
	a.get("branch", "/readyz", 200)
	a.get("branch", "/v1/backup", 200)
	const plan = `[{"first_batch": 1, "files": [{"id": "1", "start": "1", "head": "1", "head_bytes": 10, "to": "10", "written": 1}]}]`
	a.call("branch", "PUT", "/v1/imports/"+client.ImportPrefix+"0123456789ab", "application/json", plan, 200)
	a.call("branch", "PUT", "/v1/imports/nginx", "application/json", plan, 400)
	a.get("branch", "/v1/imports", 200)

	// A node that refuses a parameter lists those that it takes.
	for path, node := range map[string]string{"/v1/top": "coordinator", "/v1/item": "coordinator", "/v1/traffic": "coordinator", "/v1/history": "coordinator", "/v1/report": "coordinator", "/v1/updates": "branch"} {
		for method, operation := range document.Paths.Value(path).Operations() {
			var problem struct{ Detail string }
			json.Unmarshal(a.call(node, method, path+"?nonsense=1", "", "", 400), &problem)
			_, list, _ := strings.Cut(problem.Detail, "this route takes ")
			var documented []string
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == "query" {
					documented = append(documented, parameter.Value.Name)
				}
			}
			slices.Sort(documented)
			if !slices.Equal(slices.Sorted(strings.SplitSeq(list, ", ")), documented) {
				t.Errorf("%s takes %s, but the document has %s", path, list, documented)
			}
		}
	}

	hour := time.Now().UTC().Truncate(time.Hour)
	window := "&since=" + hour.Add(-time.Hour).Format(time.RFC3339) + "&until=" + hour.Add(time.Hour).Format(time.RFC3339)
	a.await("/v1/top?explain=true&wait=30s", `"status":"exact"`)
	a.get("coordinator", "/v1/top?by=requests&k=1&prefix=/&where=region=r00&max_age=1m&tag=t&plan=tput&alpha=0.5&cold=true&explain=true"+window, 200)
	a.get("coordinator", "/v1/top?prefix=/nothing", 200)
	a.get("coordinator", "/v1/item?key=/a&wait=30s"+window, 200)
	a.get("coordinator", "/v1/item?key=/nothing", 200)
	a.get("coordinator", "/v1/top?sources=region&sources=name&also=misses", 200)
	a.get("coordinator", "/v1/top?last=10m&compare=1d&sort=rise", 400)
	a.get("coordinator", "/v1/top?last=10m&compare=1d", 200)
	a.get("coordinator", "/v1/top?depth=1&group=path&contains=a&exclude=b&suffix=a&suffix=c", 200)
	a.get("coordinator", "/v1/history?key=/a&period=day&points=2", 200)
	a.get("coordinator", "/v1/history?prefix=/&period=5m", 200)
	a.get("coordinator", "/v1/traffic?prefix=/&sort=requests"+window, 200)
	a.get("coordinator", "/v1/traffic?group=region", 200)
	a.get("coordinator", "/v1/traffic?since=today&compare=1mo&widen=true&suffix=a", 200)
	a.get("coordinator", "/v1/report?compare=1y&month="+time.Now().UTC().Format("2006-01"), 200)
	a.get("coordinator", "/v1/report?format=csv", 200)
	a.await("/v1/standing", `"age_seconds"`)
	a.get("coordinator", "/v1/standing/hot", 200)
	a.get("coordinator", "/v1/standing/nowhere", 503)
	a.get("coordinator", "/metrics/standing", 200)
	a.get("coordinator", "/metrics/branches", 200)
	a.get("coordinator", "/v1/fleet", 200)

	// A log has a gap, and gives only the bytes served.
	producer, _ := client.New(client.Config{Servers: []string{branch.URL}})
	lines := client.NewLogBatch(0, "requests", "bytes_saved")
	lines.AddGap(time.Now(), time.Time{}, "truncated")
	lines.MarkBytesServed()
	if err := lines.AddLine(time.Now(), "/a", 1, 1); err != nil {
		t.Fatal(err)
	}
	if _, err := producer.Deliver(t.Context(), client.Delivery{Producer: "log", Number: 1, Batch: lines}); err != nil {
		t.Fatal(err)
	}
	a.await("/v1/top", `"gap":true`)
	a.get("coordinator", "/v1/top?last=10m&compare=1h&sort=rise", 200)
	a.await("/v1/history?key=/a", `"bytes_served"`)
	a.await("/v1/branches", `"newest_gaps"`)
	a.call("coordinator", "POST", "/v1/branches/"+branch.Name+"/accept-loss", "application/json", `{"only_gaps": true}`, 200)

	// A paused branch keeps a question under way.
	branch.Pause()
	asking := make(chan struct{})
	go func() {
		defer close(asking)
		if reply, err := http.Get(a.urls["coordinator"] + "/v1/top?wait=1m&tag=held"); err == nil {
			reply.Body.Close()
		}
	}()
	a.await("/v1/questions", `"held"`)
	a.await("/v1/coordinators", `"active"`)
	branch.Resume()
	<-asking

	// A branch that comes back with an empty disk is behind.
	acceptLoss := "/v1/branches/" + branch.Name + "/accept-loss"
	a.call("coordinator", "POST", acceptLoss, "", "", 409)
	branch.Kill()
	if err := branch.Wipe(); err != nil {
		t.Fatal(err)
	}
	if err := branch.Start(); err != nil {
		t.Fatal(err)
	}
	a.await("/v1/branches", `"state":"behind"`)
	a.await("/v1/top?explain=true", `"reason":"behind"`)
	a.get("coordinator", "/v1/item?key=/a", 200)
	a.get("branch", "/readyz", 200)
	a.call("branch", "POST", "/v1/updates?producer=p&batch=1", tsv, batch, 200)
	a.call("coordinator", "POST", acceptLoss, "application/json", `{"reason": "a test"}`, 200)

	// A branch that has never connected leaves every bound open.
	roster := string(a.get("coordinator", "/v1/roster", 200))
	a.call("coordinator", "PUT", "/v1/roster", "text/csv", roster, 200)
	a.call("coordinator", "PUT", "/v1/roster?remove=true&overwrite=true", "text/csv", "name,kbps\n"+branch.Name+",128\nstranger,128\n", 200)
	a.call("branch", "POST", "/v1/updates", tsv, batch, 200)
	a.await("/v1/top", `"upper":null`)
	a.await("/v1/traffic?last=1h", `"upper":null`)
	a.get("coordinator", "/v1/item?key=/a", 200)
	a.get("coordinator", "/v1/branches", 200)
	a.get("coordinator", "/v1/fleet", 200)
	a.call("coordinator", "POST", "/v1/invitations", "application/json", `{"branch": "stranger", "expires_in": "1h"}`, 200)
	a.get("coordinator", "/v1/invitations", 200)
	a.get("coordinator", "/v1/fleet/backup", 200)
	a.get("coordinator", "/v1/totals/backup", 200)
	a.call("coordinator", "PUT", "/v1/settings", "application/json", `{"drop_params": ["token"], "min_coverage": "99%", "zone": "Europe/Berlin"}`, 200)
	a.get("coordinator", "/v1/settings", 200)
	a.call("coordinator", "POST", "/v1/closures", "application/json", `{"branches": ["stranger"], "since": "2020-01-01T00:00:00Z"}`, 200)
	a.await("/v1/top?last=1h", `"closed":[`)
	a.await("/v1/top", `"min_coverage":"99%"`)
	a.await("/v1/branches", `"closed":{`)
	a.get("coordinator", "/v1/revocations", 200)
	a.call("coordinator", "POST", "/v1/revocations", "application/json", `{"serial": "abc123"}`, 404)
	a.call("coordinator", "POST", "/v1/revocations", "application/json", `{"serial": "abc123", "reason": "a test", "force": true}`, 200)
	a.get("coordinator", "/v1/revocations", 200)

	// A coordinator that has lost those changes hears of them from the branch.
	a.call("coordinator", "POST", "/v1/roster/accept", "", "", 409)
	coordinator := fleet.Coordinators[0]
	coordinator.Kill()
	if err := errors.Join(coordinator.Wipe(), coordinator.Start()); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if reply, err := http.Get(coordinator.URL + "/v1/roster"); err == nil {
			text, _ := io.ReadAll(reply.Body)
			reply.Body.Close()
			if bytes.Contains(text, []byte("accept-roster")) {
				break
			}
		}
	}
	a.get("coordinator", "/v1/roster/accept", 200)
	a.call("coordinator", "POST", "/v1/roster/accept", "application/json", `{"reason": "a test"}`, 200)

	for _, operation := range operations(document) {
		if !slices.Contains(a.succeeded, operation) {
			t.Errorf("%s is documented, but was never seen to work", operation)
		}
	}
}
