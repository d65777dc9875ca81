package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/core/item"
)

// listsAtOnce are asked for together. They use different links, but one coordinator.
const listsAtOnce = 4

// savedCounter shows that a key can be cached. Loading any other URL is useless, and may place an order.
const savedCounter = "bytes_saved"

const uncachedAdvice = "give --uncached and a --prefix that is safe to load"

type prewarmCommand struct {
	askingFlags
	window                  windowFlags
	coverage                minCoverage
	question                client.Question
	each, scheme, host, dir string
	uncached                bool
	// hasStatuses means that the fleet's counts show which hits were not of a GET.
	hasStatuses bool
}

func newPrewarmCommand() *cobra.Command {
	var p prewarmCommand
	cmd := &cobra.Command{
		Use:   "prewarm",
		Short: "List each region's top objects as URLs",
		Long: `List each region's top objects as URLs, to fill its caches with. Each line has a region, a tab and
a URL. With --dir, each region gets a file of URLs alone.

A list has only URLs that one of the region's caches has served from its store to a GET, as
bytes_saved shows. So it has no form's target, no private page and no tunnel. Characters that curl
or a shell would expand within quotes are escaped.

Visitors choose keys, hosts included, so give --prefix if your caches serve any host.
If some list is incomplete, it is that of the branches that answered, and the command exits with 3.`,
		Example: `  treetop prewarm --last 7d --prefix shop.example/ --dir lists
  treetop prewarm -k 100 --each name --where region=north --host shop.example`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return p.run(cmd) },
	}
	flags, q := cmd.Flags(), &p.question
	flags.StringVar(&p.each, "each", "region", "the `label` for each of whose values to make a list")
	flags.IntVarP(&q.K, "k", "k", 1000, "how many keys in each list, 1 to 10,000")
	flags.StringVar(&q.By, "by", "requests", "the `counter` to rank by")
	flags.StringVar(&q.Prefix, "prefix", "", "only keys that start with this `text`")
	flags.StringArrayVar(&q.Exclude, "exclude", nil, "leave out keys that have this `text`; repeatable")
	flags.StringVar(&p.scheme, "scheme", "https", "the URLs' `scheme`: https or http")
	flags.StringVar(&p.host, "host", "", "the `HOST` of each key that has none")
	flags.StringVar(&p.dir, "dir", "", "write each list to VALUE.txt in this `folder`")
	// This gives a list where the logs have no cache status. It is off because such a list can have URLs that must not be
	// loaded. Turn it on with a --prefix that has only static files (journal 2763).
	flags.BoolVar(&p.uncached, "uncached", false, "also list URLs that no cache is known to have stored; give a safe --prefix with it")
	p.window.register(cmd)
	flags.DurationVar(&q.Wait, "wait", 5*time.Minute, "wait up to this long for each list")
	p.coverage.register(cmd)
	p.registerWhere(cmd)
	p.serverFlags.register(cmd, defaultCoordinator)
	flags.SortFlags = false
	completeFlag(cmd, "by", p.completeCounters())
	completeFlag(cmd, "each", p.fromFleet(func(fleet *client.Fleet) []string { return slices.Collect(maps.Keys(fleet.Labels)) }))
	return cmd
}

func (p *prewarmCommand) run(cmd *cobra.Command) error {
	if p.question.K < 1 || p.question.K > largestK {
		return usagef("-k must be from 1 to %d, not %d", largestK, p.question.K)
	} else if p.scheme != "http" && p.scheme != "https" {
		return usagef("--scheme must be https or http, not %q", p.scheme)
	}
	c, err := p.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	if err := p.window.apply(cmd.Context(), c, &p.question, time.Now()); err != nil {
		return err
	}
	if !p.uncached {
		fleet, err := c.Fleet(cmd.Context())
		if err != nil {
			return err
		} else if !slices.Contains(fleet.Counters, savedCounter) {
			return usagef("this fleet does not count %s, so nothing says what a cache stores: %s", savedCounter, uncachedAdvice)
		}
		p.hasStatuses = slices.Contains(fleet.Spaces, client.OfStatus)
	}
	scopes, err := p.scopes(cmd.Context(), c)
	if err != nil {
		return err
	}
	values := slices.Sorted(maps.Keys(scopes))
	lists, failures := make([]urlList, len(values)), make([]error, len(values))
	var group errgroup.Group
	group.SetLimit(listsAtOnce)
	for i, value := range values {
		group.Go(func() error {
			lists[i], failures[i] = p.list(cmd.Context(), c, scopes[value])
			return nil
		})
	}
	_ = group.Wait() // one region's failure must not cost the others their lists

	var failure, verdict error
	for i, value := range values {
		if failures[i] != nil {
			failure = cmp.Or(failure, fmt.Errorf("%s: %w", value, blameUsage(failures[i])))
			continue
		}
		a := lists[i].answer
		if err := p.write(cmd, value, lists[i]); err != nil {
			return err
		}
		verdict = cmp.Or(verdict, p.coverage.judge(a.MinCoverage, a.Status, a.Unverified, len(a.Missing), a.Branches))
	}
	return cmp.Or(failure, verdict)
}

// scopes returns the Where of a question for each value that the label has among the chosen branches.
func (p *prewarmCommand) scopes(ctx context.Context, c *client.Client) (map[string][]string, error) {
	all, err := c.Branches(ctx)
	if err != nil {
		return nil, err
	}
	roster, labels, where := &answer.Roster{}, map[string]string{}, map[string][]string{}
	for _, b := range all.Branches {
		roster.Entries = append(roster.Entries, answer.Entry{Name: b.Name, Labels: b.Labels})
		maps.Copy(labels, b.Labels)
	}
	roster.Labels = slices.Sorted(maps.Keys(labels))
	label, known := roster.Label(p.each)
	if !known {
		return nil, usagef("--each must be name or one of the roster's labels (%s), not %q", strings.Join(roster.Labels, ", "), p.each)
	}
	// Values of one label are alternatives, so a list's own takes the place of those.
	var others []string
	for _, term := range p.where {
		asked, value, _ := strings.Cut(term, "=")
		where[asked] = append(where[asked], value)
		if spelt, _ := roster.Label(asked); spelt != label {
			others = append(others, term)
		}
	}
	places, err := roster.Select(where)
	if err := cmp.Or(err, roster.CheckValues(where)); err != nil {
		return nil, usageError{err}
	}
	scopes := map[string][]string{}
	for _, place := range places {
		value := roster.Entries[place].Name
		if label != "name" {
			value = roster.Entries[place].Labels[label]
		}
		scopes[cmp.Or(value, "(none)")] = slices.Concat(others, []string{label + "=" + value})
	}
	return scopes, nil
}

// A urlList is the URLs of an answer, and how many of the keys before the last of them were left out.
type urlList struct {
	answer          *client.Answer
	urls            []string
	noURL, uncached int
}

// list asks for more and more keys, until enough of them can be listed.
func (p *prewarmCommand) list(ctx context.Context, c *client.Client, where []string) (urlList, error) {
	q := p.question
	q.Where = where
	if !p.uncached {
		q.Also = []string{savedCounter}
	}
	for q.K = min(q.K+q.K/4, largestK); ; q.K = min(4*q.K, largestK) {
		a, err := c.Top(ctx, q)
		if err != nil {
			return urlList{}, err
		}
		others, err := p.savedByOtherMethods(ctx, c, where, a)
		if err != nil {
			return urlList{}, err
		}
		list := p.urlsIn(a, others)
		if len(list.urls) == 0 && list.uncached > 0 && a.PartlyCounted[savedCounter].Never > 0 {
			return list, errors.New("the logs do not say what was served from a cache: log the cache's status, or " + uncachedAdvice)
		}
		if len(list.urls) == p.question.K || len(a.Items) < q.K || q.K == largestK {
			return list, nil
		}
	}
}

// savedByPath has some saved bytes by the key of a path, without its first slash. A key that was cut short ends in an ellipsis.
type savedByPath map[string]client.Count

func (s savedByPath) of(key string) (saved client.Count) {
	path, _, _ := strings.Cut(strings.TrimPrefix(key, "/"), "?")
	for other, n := range s {
		if start, isCut := strings.CutSuffix(other, "…"); other == path || isCut && strings.HasPrefix(path, start) {
			saved += n
		}
	}
	return saved
}

// savedByOtherMethods returns what requests that were no GETs have saved in an answer's window. It is asked after that answer, and so lacks none of them.
func (p *prewarmCommand) savedByOtherMethods(ctx context.Context, c *client.Client, where []string, objects *client.Answer) (savedByPath, error) {
	if !p.hasStatuses {
		return nil, nil
	}
	a, err := c.Top(ctx, client.Question{
		Of: client.OfStatus, Suffix: []string{item.NotGET}, By: savedCounter, K: largestK, Where: where, Wait: p.question.Wait,
		Since: *cmp.Or(objects.Since, new(time.Time)), Until: *cmp.Or(objects.Until, new(time.Time)),
	})
	if err != nil {
		return nil, err
	}
	if objects.Status == client.Exact && slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return !m.Answered() }) {
		return nil, errors.New("some branches stopped answering while the list was made: ask again")
	}
	saved := savedByPath{}
	for _, it := range a.Items {
		_, path, _ := strings.Cut(strings.TrimSuffix(it.Key, item.NotGET), "/")
		if start, _, isCut := strings.Cut(path, "…"); isCut {
			path = start + "…"
		}
		saved[path] += it.Lower
	}
	return saved, nil
}

func (p *prewarmCommand) urlsIn(a *client.Answer, others savedByPath) urlList {
	list := urlList{answer: a}
	for _, it := range a.Items {
		saved := it.Also[savedCounter].Lower
		if a.By == savedCounter {
			saved = it.Lower
		}
		// The bounds may have hits of a branch that is away, whose methods are not known.
		if it.Answered != nil {
			saved = it.Answered.Values[savedCounter]
		}
		switch address, ok := urlOf(it.Key, p.scheme, p.host); {
		case len(list.urls) == p.question.K:
			return list
		case !ok:
			list.noURL++
		case saved <= others.of(it.Key) && !p.uncached:
			list.uncached++
		default:
			list.urls = append(list.urls, address)
		}
	}
	return list
}

// write gives out one list, and says on standard error what it lacks. If no branch answered, an earlier file stays.
func (p *prewarmCommand) write(cmd *cobra.Command, value string, found urlList) error {
	a, list := found.answer, strings.Builder{}
	for _, address := range found.urls {
		if p.dir == "" {
			address = display.Safe(value) + "\t" + address
		}
		fmt.Fprintln(&list, address)
	}
	if found.noURL > 0 {
		cmd.PrintErrf("%s: left out %s; give --host if the keys have none\n", display.Safe(value), counted(found.noURL, "key that is no URL", "keys that are no URLs"))
	}
	if found.uncached > 0 {
		cmd.PrintErrf("%s: left out %s that no cache has served from its store to a GET\n", display.Safe(value), counted(found.uncached, "URL", "URLs"))
	}
	for _, note := range display.CoverageNotes(a.Coverage, a.Branches, time.Now()) {
		cmd.PrintErrln(display.Safe(value + ": " + note))
	}
	if a.Status != client.Exact {
		cmd.PrintErrln(display.Safe(value + ": " + display.Verdict(a, time.Now())))
	}
	if p.dir == "" || a.Status != client.Exact && len(a.Items) == 0 {
		_, err := io.WriteString(cmd.OutOrStdout(), list.String())
		return err
	}
	if err := os.MkdirAll(p.dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(p.dir, url.PathEscape(value)+".txt"), []byte(list.String()), 0o644)
}

var plainHost = regexp.MustCompile(`^([\w.-]+|\[[\dA-Fa-f:.]+\])(:\d+)?$`)

// urlOf returns the URL of a key, if it has one. A shipper's keys are all of printable ASCII, but for those that it has cut short.
func urlOf(key, scheme, host string) (string, bool) {
	if strings.HasPrefix(key, "/") {
		key = host + key
	}
	u, err := url.Parse(scheme + "://" + key)
	ok := err == nil && u.Host != "" && u.User == nil && plainHost.MatchString(u.Host) && u.Path != "" && !strings.ContainsFunc(key, func(r rune) bool { return r <= ' ' || r > '~' })
	return scheme + "://" + inert(key), ok
}

// expandable has the characters that a shell acts on even within double quotes, that end a quotation, or that curl takes for a pattern.
// A server reads each the same once it is escaped. Those that divide a query must stay, so a list is for xargs or a file of URLs.
const expandable = "$`\\\"'{}[]<>|"

// inert escapes what follows a key's host.
func inert(key string) string {
	host, path, _ := strings.Cut(key, "/")
	escaped := []byte(host + "/")
	for _, c := range []byte(path) {
		if strings.IndexByte(expandable, c) >= 0 {
			escaped = fmt.Appendf(escaped, "%%%02X", c)
		} else {
			escaped = append(escaped, c)
		}
	}
	return string(escaped)
}
