package client

import (
	"context"
	"errors"
	"net/url"
)

// A StandingQuestion is one that a coordinator's settings have it ask again and again.
type StandingQuestion struct {
	Name string `json:"name"`
	// Query is the question, as the query string of GET /v1/top, or "traffic?" and that of GET /v1/traffic.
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
	answer, err := getBest[Answer](ctx, c, "/v1/standing/"+url.PathEscape(name), nil)
	if err == nil && answer.Rounds > 0 && answer.K == 0 {
		return nil, ErrAboutTraffic
	}
	return answer, err
}

// ErrAboutTraffic is the error of StandingAnswer for a question that StandingTraffic answers.
var ErrAboutTraffic = errors.New("this standing question is about traffic, and ranks no keys")

// StandingTraffic is StandingAnswer for a question about traffic.
func (c *Client) StandingTraffic(ctx context.Context, name string) (*Traffic, error) {
	traffic, err := getBest[Traffic](ctx, c, "/v1/standing/"+url.PathEscape(name), nil)
	if err == nil && traffic.Group == "" {
		return nil, errors.New("this standing question ranks keys, and is not about traffic")
	}
	return traffic, err
}
