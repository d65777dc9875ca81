// Package signin asks an OpenID Connect provider who a person is, by the authorization code flow with PKCE.
// The routes and the cookies are httpapi's.
package signin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/fernway/treetop/internal/transport/peeraddr"
)

// providerTimeout bounds each request to the provider.
const providerTimeout = 10 * time.Second

// Config lets people sign in through an OpenID Connect provider. That gives them the right to ask, and no other.
type Config struct {
	Issuer, ClientID, ClientSecret string
	// RedirectURL is the address of /auth/callback as browsers see it. Empty means the one that each browser used.
	RedirectURL string
	// Scopes are asked for besides "openid".
	Scopes []string
	// Allow lists groups and verified email addresses. "*" allows whomever the provider vouches for.
	Allow []string
	// Key returns the secret that signs cookies. Coordinators with the same one share their sessions.
	Key func() ([32]byte, error)
}

// Check refuses a provider that anyone on the network could stand in for.
func (c Config) Check() error {
	issuer, err := url.Parse(c.Issuer)
	if c.Issuer == "" || err == nil && isPrivate(issuer) {
		return nil
	}
	return fmt.Errorf("--oidc-issuer must start with https://, not be %q", c.Issuer)
}

// isPrivate reports whether nobody on the network can read or answer a request to a URL.
func isPrivate(u *url.URL) bool {
	return u.Host != "" && (u.Scheme == "https" || peeraddr.IsLoopbackName(u.Host))
}

// privateTransport holds the addresses that a provider gives, and its redirections, to the same rule as its own.
type privateTransport struct{}

func (privateTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if isPrivate(r.URL) {
		return http.DefaultTransport.RoundTrip(r)
	}
	if r.Body != nil {
		_ = r.Body.Close() // it was never read
	}
	return nil, errors.New("off loopback the provider must use HTTPS")
}

// A Provider is discovered at first use, so that a coordinator can start while it is down.
type Provider struct {
	config     Config
	log        *slog.Logger
	discovered atomic.Pointer[oidc.Provider]
}

// NewProvider sends no request.
func NewProvider(config Config, log *slog.Logger) *Provider {
	return &Provider{config: config, log: log}
}

// A Flow signs in browsers that come back to one address.
type Flow struct {
	provider *oidc.Provider
	client   oauth2.Config
	allow    []string
	log      *slog.Logger
}

// Flow fails if the provider cannot be discovered.
func (p *Provider) Flow(ctx context.Context, callbackURL string) (_ *Flow, err error) {
	provider, c := p.discovered.Load(), p.config
	if provider == nil {
		provider, err = oidc.NewProvider(withProviderClient(ctx), c.Issuer)
		if err != nil {
			return nil, err
		}
		p.discovered.Store(provider)
	}
	return &Flow{provider: provider, allow: c.Allow, log: p.log, client: oauth2.Config{
		ClientID: c.ClientID, ClientSecret: c.ClientSecret, Endpoint: provider.Endpoint(),
		RedirectURL: callbackURL, Scopes: append([]string{oidc.ScopeOpenID}, c.Scopes...),
	}}, nil
}

// An Attempt ties the provider's reply to the browser that began to sign in. Query is the console's own.
type Attempt struct{ State, Nonce, Verifier, Query string }

// NewAttempt draws an attempt's secrets.
func NewAttempt(query string) Attempt {
	return Attempt{State: rand.Text(), Nonce: rand.Text(), Verifier: oauth2.GenerateVerifier(), Query: query}
}

// URL returns where the browser goes to sign in.
func (f *Flow) URL(a Attempt) string {
	return f.client.AuthCodeURL(a.State, oidc.Nonce(a.Nonce), oauth2.S256ChallengeOption(a.Verifier))
}

// Redeem exchanges the code in the provider's reply for an ID token, and checks that.
func (f *Flow) Redeem(ctx context.Context, code string, a Attempt) (person Profile, err error) {
	ctx, provider := withProviderClient(ctx), f.provider
	tokens, err := f.client.Exchange(ctx, code, oauth2.VerifierOption(a.Verifier))
	if err != nil {
		return person, err
	}
	text, _ := tokens.Extra("id_token").(string)
	id, err := provider.Verifier(&oidc.Config{ClientID: f.client.ClientID}).Verify(ctx, text)
	if err != nil {
		return person, err
	}
	if id.Nonce != a.Nonce {
		return person, errors.New("its ID token is for another sign-in")
	}
	// The library asks only that the audience includes this client. A token that names others
	// too may be theirs, so azp must then say that it was issued to this one.
	var claims map[string]any
	if err := id.Claims(&claims); err != nil {
		return person, err
	}
	party, named := claims["azp"]
	if named && party != f.client.ClientID || !named && len(slices.Compact(id.Audience)) > 1 {
		return person, errors.New("its ID token may have been issued to another client")
	}
	person.subject = id.Subject
	if err := id.Claims(&person); err != nil {
		return person, err
	}
	if person.address != "" && person.groups != nil || provider.UserInfoEndpoint() == "" {
		return person, nil
	}
	// The standard lets a provider leave these claims out of the ID token.
	info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	if err != nil && slices.ContainsFunc(f.allow, person.Matches) {
		// More claims could only add to who is allowed, and some providers refuse this call.
		f.log.Debug("the provider gave no user info", "error", err)
		return person, nil
	} else if err != nil {
		return person, fmt.Errorf("its ID token has no group or verified address that is allowed, and its user info cannot be read: %w", err)
	}
	if info.Subject != id.Subject {
		return person, errors.New("it describes another person than its ID token")
	}
	return person, info.Claims(&person)
}

func withProviderClient(ctx context.Context) context.Context {
	return oidc.ClientContext(ctx, &http.Client{Timeout: providerTimeout, Transport: privateTransport{}})
}
