# A profile of `aws sso login` could not sign in

Fixed.

**How it showed.** Exit 5, and amid a long message "the 'sso' service module must be on the class path".

**Cause.** The SDK loads four modules by name, as the strings in its `auth` jar show: `sts`, `sso`, `ssooidc` and `signin`. Only the first was shipped.
Its chain also goes on after any failure, so on a machine with a role the command acted as that role.

**Fix.** All four are shipped. Where the profile names credentials, the chain ends with it. Having none exits with 7, unless their issuer was unreachable or unwell, which only the text of the chain's failure tells.

**A wrong guess.** `ProfileCredentialsProvider.create()` looked like what the client uses by default. But the client gives its provider a supplier that reads the files again when they change, and without it a coordinator would miss rotated keys.

**Test.** `EnvironmentTest`, against a mock on loopback: a cached login, a renewed one, a role on top of it, `aws login`, and a login that has ended beside a container's role.

**Memory.** A coordinator with `--memory 256MiB` and 100 clients for 35 s peaked (`VmHWM`) at 216 MiB with keys, 216 with SSO, and 217 with a role on top of SSO; one run each. The first took up rotated keys meanwhile.
