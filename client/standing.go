package client

import (
	"context"
	"net/url"
)

// A StandingQuestion is one that a coordinator's settings have it ask again and again.
type StandingQuestion struct {
	Name string `json:"name"`
	// Query is the question, as the query string of GET /v1/top.
	Query string `json:"query"`
	// Status and AgeSeconds are those of the newest answer, if there is one.
	Status     Status   `json:"status,omitempty"`
	AgeSeconds *float64 `json:"age_seconds,omitempty"`
	// Error says why the last asking gave no answer, if it did not.
	Error string `json:"error,omitempty"`
}

// StandingQuestions lists those of the coordinator in use. No branch is asked anything.
func (c *Client) StandingQuestions(ctx context.Context) ([]StandingQuestion, error) {
	list, err := get[struct {
		Questions []StandingQuestion `json:"questions"`
	}](ctx, c, "/v1/standing", nil)
	if err != nil {
		return nil, err
	}
	return list.Questions, nil
}

// StandingAnswer returns the newest answer to a standing question, with its AgeSeconds. No branch is asked anything.
func (c *Client) StandingAnswer(ctx context.Context, name string) (*Answer, error) {
	return getBest[Answer](ctx, c, "/v1/standing/"+url.PathEscape(name), nil)
}
