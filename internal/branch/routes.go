package branch

import (
	"net/http"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

func (n *Node) addRoutes() {
	n.http.Handle("GET /readyz", httpapi.Public, httpapi.NoParameters(n.serveReady))
	n.http.Handle("POST /v1/updates", httpapi.Ingest, n.serveUpdates)
	n.http.Handle("GET /v1/producers/{name...}", httpapi.Ingest, n.serveProducer)
	n.http.Handle("GET /v1/shippers/{name...}", httpapi.Ingest, n.serveNamesakes)
	n.http.Handle("PUT /v1/feeds/{name...}", httpapi.Ingest, n.serveFeed)
	n.http.Handle("DELETE /v1/feeds/{name...}", httpapi.Ingest, n.serveRetireFeed)
	n.http.HandleTrusted("PUT /v1/refusals/{name...}", shippersGroup, n.serveRefusal)
	n.http.Handle("GET /v1/imports", httpapi.Ingest, httpapi.NoParameters(n.serveImports))
	n.http.Handle("PUT /v1/imports/{name}", httpapi.Ingest, httpapi.NoParameters(n.serveImportPlan))
	n.http.Handle("GET /v1/backup", httpapi.Admin, n.serveBackup)
	n.http.Debug("progress", "the last batch of each producer", func() any {
		snap := n.store.Pin()
		defer snap.Close()
		return snap.Progress(0)
	})
}

// serveReady says yes while the branch is behind, since only updates can mend that.
func (n *Node) serveReady(w http.ResponseWriter, r *http.Request) error {
	health := n.store.Health()
	if health.DiskError != nil {
		return httpapi.Laterf(http.StatusServiceUnavailable, "the branch's disk is full, read-only or failing: see its log")
	}
	ready := struct {
		Status             string              `json:"status"`
		Behind             bool                `json:"behind"`
		IdentityTrouble    bool                `json:"identity_trouble,omitempty"`
		Owed               map[string]uint64   `json:"owed,omitempty"`
		Unheard            []string            `json:"unheard,omitempty"`
		Feeds              []client.Feed       `json:"feeds,omitempty"`
		Coordinators       *int64              `json:"coordinators,omitempty"`
		Dialled            []string            `json:"dialled,omitempty"`
		InReserve          int64               `json:"in_reserve,omitempty"`
		Disagreement       string              `json:"disagreement,omitempty"`
		Duplicate          bool                `json:"duplicate,omitempty"`
		Gaps               bool                `json:"gaps,omitempty"`
		NearKeyLimit       bool                `json:"near_key_limit,omitempty"`
		Damaged            bool                `json:"damaged,omitempty"`
		ClockOffsetSeconds *float64            `json:"clock_offset_seconds,omitempty"`
		Backup             *client.BackupState `json:"backup,omitempty"`
	}{Status: "ready", Behind: health.Behind, IdentityTrouble: n.config.Identity.InTrouble()}
	if n.http.Authorize(r, httpapi.Ingest) == nil || n.http.Authorize(r, httpapi.Admin) == nil {
		ready.Owed, ready.Unheard, ready.Dialled = health.Owed, health.Unheard, n.settings.coordinators()
		ready.Feeds, ready.Coordinators = n.feeds.list(), new(n.sessions.Load())
		ready.InReserve, ready.Backup = n.inReserve.Load(), n.backups.state()
		ready.Gaps, ready.NearKeyLimit, ready.Damaged = n.feeds.toldOfGap.Load(), health.NearKeyLimit(), health.Damage != nil
		for s := range n.knocker.knocks.Range {
			ready.Duplicate = ready.Duplicate || s.(*session).duplicate.Load()
		}
		for _, why := range n.disagreements.Range {
			ready.Disagreement = why.(string)
		}
		if *ready.Coordinators > 0 {
			ready.ClockOffsetSeconds = new(time.Duration(n.clockOffset.Load()).Seconds())
		}
	}
	return httpapi.WriteJSON(w, ready)
}

func (n *Node) serveProducer(w http.ResponseWriter, r *http.Request) error {
	query, name := httpapi.ParseQuery(r), r.PathValue("name")
	if err := store.CheckProducer(name); err != nil {
		query.Failf("%v", err)
	}
	if err := query.Err(); err != nil {
		return err
	}
	return httpapi.WriteJSON(w, map[string]uint64{"expected_batch": n.store.NextBatch(name)})
}

func (n *Node) serveBackup(w http.ResponseWriter, r *http.Request) error {
	if err := httpapi.ParseQuery(r).Err(); err != nil {
		return err
	}
	n.log.Info("sending a backup", "to", n.http.Caller(r))
	w.Header().Set("Content-Type", "application/octet-stream")
	return n.store.Backup(r.Context(), w)
}
