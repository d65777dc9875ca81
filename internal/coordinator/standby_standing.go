package coordinator

// A standby keeps the answers to its own standing questions, but has the active coordinator ask
// the branches. If it asked them itself, it would take half of each link's share from that one.

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/mirror"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// Only other coordinators can reach standingPath. A ranking comes with the length of its window in secondsHeader.
const standingPath, secondsHeader = "/v1/standing-question", "Treetop-Window-Seconds"

// askAnywhere returns a new state for a standing question, with only the answer, who gave it and when.
// Each attempt works out the window anew, so the time is that of the attempt that has served.
func (n *Node) askAnywhere(ctx context.Context, query string) (_ *standingState, err error) {
	if n.peers != nil {
		if state := n.askActive(ctx, query); state != nil {
			return state, nil
		}
	}
	state := &standingState{asked: n.config.Uptime().Elapsed}
	state.answer, state.traffic, err = n.askOnce(ctx, query)
	return state, err
}

// askActive returns nil if this coordinator is to ask by itself.
func (n *Node) askActive(ctx context.Context, query string) *standingState {
	route := n.peers.Route()
	if route.IsLocal() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(route.Lease, cancel)()
	if route.GiveHeads(ctx) != nil {
		return nil
	}
	asked := n.config.Uptime().Elapsed
	reply, err := route.Forward(ctx, standingPath+"?"+url.Values{"query": {query}}.Encode(), mirror.Asker{Name: standingAsker})
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil || reply.StatusCode != http.StatusOK || n.mayDoBetter(body) || route.TakeHeads(ctx) != nil {
		return nil
	}
	state := &standingState{asked: asked, answeredBy: reply.Header.Get(client.AnsweredByHeader)}
	if seconds, notRanking := strconv.ParseFloat(reply.Header.Get(secondsHeader), 64); notRanking == nil {
		state.answer = &engine.Answer{Seconds: seconds}
		err = json.Unmarshal(body, &state.answer.Answer)
	} else {
		err = json.Unmarshal(body, &state.traffic)
	}
	if err != nil {
		return nil
	}
	return state
}

func (n *Node) serveForwardedStanding(w http.ResponseWriter, r *http.Request) error {
	n.peers.Route() // this one may become active by it
	answer, traffic, err := n.askOnce(r.Context(), r.URL.Query().Get("query"))
	if err != nil {
		return err
	} else if traffic != nil {
		return httpapi.WriteJSON(w, traffic)
	}
	w.Header().Set(secondsHeader, strconv.FormatFloat(answer.Seconds, 'g', -1, 64))
	return httpapi.AppendJSON(w, answer.AppendJSON)
}
