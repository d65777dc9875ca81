package accesslog

import "errors"

// ErrTorn is the cause for a line of a spool that was not written to its end.
var ErrTorn = errors.New("a line of the spool is torn, as by a full disk or a crash")

// The causes for which a line is unreadable. They reach answers, so none quotes the line.
var (
	errUnfit       = errors.New("a line fits no known format: declare it with --log-format or --pattern")
	errLineEnds    = errors.New("a line has a carriage return within it: end each line with a newline")
	errPiece       = errors.New("a container runtime has split a line, and the rest of it had not been written")
	errUnmatched   = errors.New("a line does not match --pattern")
	errNotText     = errors.New("a line is not text: the log is damaged, is compressed in an unknown way, or is in UTF-16 or another encoding than UTF-8")
	errJoined      = errors.New("a line is torn, and a second record starts within it")
	errSuppressed  = errors.New("syslog or journald has left out lines: turn off its rate limit and its reduction of repeats")
	errBadJSON     = errors.New("a line is not valid JSON: give nginx's log_format escape=json, and quote each value")
	errNoURL       = errors.New("a line has no URL: call that field url, request_uri or key, or name it in --fields")
	errNoScheme    = errors.New("a URL does not start with a slash, http:// or https://: log $request_uri, and the host in a field of its own")
	errBadKey      = errors.New("a key is empty, is not UTF-8, or has a control character")
	errBadStatus   = errors.New("a status is not an HTTP status code")
	errBadNumber   = errors.New("a size or an increment is not a whole number up to 2^40: for decimals, name the counter with its unit, as rt_ms for the field rt")
	errWhichHost   = errors.New("it is unclear which field is the host: label it host=, or give --log-format or --fields")
	errLateLayout  = errors.New("up to 21 lines may have been in a new layout before that showed, and may have counted without their host")
	errWhichURL    = errors.New("it is unclear which field is the URL: give --log-format or --fields")
	errWhichTime   = errors.New("a line has two times that disagree: name the right one in --fields")
	errDecodedPath = errors.New("a path may have a decoded question mark: log $request_uri, or name the url and any query in --fields")
	errWhichStatus = errors.New("it is unclear which numbers are the status and the size: give --log-format or --fields")
	errCutQuery    = errors.New("a URL has lost its query: give Squid 'strip_query_terms off'")
	errCutURL      = errors.New("the cache has cut a URL, as Squid does near 8 KB, HAProxy near 1 KB, and Varnish at 254 bytes unless vsl_reclen is raised")
	errTCPLog      = errors.New("a line of HAProxy has no URL: give its frontend 'option httplog', or another log if it is not for HTTP")
	errChangedHost = errors.New("a URL does not show where its host ends: give varnishncsa the settings that come with Treetop")
	errUnfinished  = errors.New("varnishncsa gave up on a transaction before its end")
)

// The causes for which a line that is counted says nothing of some counters.
var (
	errNoCache      = errors.New("a line has no known cache status: add one labelled cache=, or give --log-format or --fields")
	errWhichCache   = errors.New("a line has cache statuses that disagree: label this cache's own cache=, or give --log-format or --fields")
	errNoSize       = errors.New("a line has no size: add one labelled bytes=, or give --log-format or --fields")
	errWhichSize    = errors.New("it is unclear which number is the size: label it bytes=, or give --log-format or --fields")
	errLoggedEarly  = errors.New("HAProxy logs a reply before it knows the size: take out 'option logasap'")
	errNoStatus     = errors.New("a line has no HTTP status: add one named status, or give --log-format or --fields")
	errRestOfRange  = errors.New("with range_offset_limit, or an origin that ignores ranges, Squid does not log what it fetches after a range")
	errRefusedRange = errors.New("nginx does not log what it had begun to fetch when it answers a miss with 416 or 412")
	errLastSlice    = errors.New("nginx does not log the slice that it is fetching or sending when a client leaves")
	errLeftUpdate   = errors.New("nginx does not log a background update that is under way when its client leaves")
	errCutOff       = errors.New("a stop or a kill of the cache has cut off a download, or come before it had logged a request")
	errOnlyQueued   = errors.New("nothing shows how much of a large reply Varnish sent, which takes a spool and vsl_mask=+Debug: run 'treetop spool setup varnish', or give another cache's --format")
	errManySteps    = errors.New("nothing shows what a request saved after several fetches and restarts at Varnish, or over 250 or so at nginx: run 'treetop spool setup' again")
	errBadTime      = errors.New("a line's time cannot be read, so it counts on arrival: log it in ISO 8601, or in Unix seconds")
	errRedacted     = errors.New("a line waited for its layout without the parameters that were dropped then, and its key needs one of them")
	errNoExpiry     = errors.New("a line does not say whether its object had expired, as those of Varnish never do")
	errNoCacheable  = errors.New("a line does not say whether its reply could be cached: use a spool, or add a field cacheable= with 0 or 1")
	errNoFetchTime  = errors.New("a line does not say how long its fetch took: use a spool, or add urt=$upstream_response_time")
	errNoField      = errors.New("a line lacks the field of a counter")
)

// errNoTraffic is not a cause: the line was understood, and adds nothing.
var errNoTraffic = errors.New("no traffic")
