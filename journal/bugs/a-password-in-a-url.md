# A password in a URL was shown

**How it showed.** With `https://user:password@host` as the ledger's URL, the password was in a metric's label, in the logs of node and watchtower, and in the
error that a customer's token got. Reading on, I found it in `--help`, which printed the environment's value, in the quoted line of a settings file with a typo, and in the
world-readable file that `configure` writes.

| Option | Verdict |
|---|---|
| Refuse such URLs | Simple, but they work today, and a gateway may need one. |
| Clean the text where it is shown | The webhook did, and nothing else. The next log line would leak again. |
| A type that cannot show it | Chosen: `ServiceUrl`. Only a request, and one method with a warning name, get the whole text. |

**What surprised me.** The type must accept any text. If it refused a bad URL, the argument parser would quote it. And it must hide by the text, not by the parsed URL:
a password with a slash parses as a host, a port and a path, and one with a comma was split into two URLs.

**A URL in the wrong place.** `headwater status https://user:password@host` never reaches that type, and the parser quoted it. So did any command that took it for a file's name.
Taking the password out of the parser's complaint is not enough, as the parser splits some values at commas and quotes one piece. So a line that fails is parsed again without its secrets,
and that complaint is shown. Every later error and progress line has the same secrets taken out.

**Not covered.** A secret in a URL's path is still shown, as paths tell one gateway's services apart. The webhook's URL is never logged.

**Tests.** `no_password_is_shown_however_it_is_written`, `a_node_shows_its_ledgers_url_without_the_password`, `a_mistake_in_a_settings_file_shows_no_password`.
