# Sign-up

**This describes code in [`experiments/sign-up-and-home-connection`](../experiments/sign-up-and-home-connection), which is not in the product.**

Each of 1,400 volunteers needed an invitation that was made and delivered by hand. A shared invitation made them all one operator, which defeats
the spread of shards and the pairs of private lookups, and revoking one mirror voided it for all.

## What an approval does

| Option | Consequence |
|---|---|
| It adds the mirror to the directory | Needs a second, bulk enrolment with its own shard plan and URL checks. It uses a statement that may be weeks old, and lists mirrors whose volunteers have given up |
| It creates an invitation, which the applicant fetches | The origin stores a secret in the clear until then |
| **It makes the application an invitation for one key** | One flag. The waiting `mirror join` repeats the ordinary enrolment, which answers 202 until then |

We built the third; the others were not built. An application's id is a hash of its key, and becomes the mirror's operator. Mirror ids and URLs are not reserved,
because anybody could otherwise block a volunteer by applying with that volunteer's URL first.

The link has no secret, since it is public. It supplies the trust root over TLS, which is as strong as publishing a token on a web page.

## Bounds

| Resource | Bound |
|---|---|
| State | 2,000 pending applications, 5 per IPv4 address or IPv6 /48, for 30 days. These are apply rules, so concurrent requests to several nodes cannot exceed them |
| Log | 50 applications per second and node, and 20 per source in 10 minutes. The first version had each poll wait for a barrier, up to 10 entries per second for weeks; a pending application is now answered locally |
| Polls | A tenth of the time waited so far, from 1 to 60 s: 23 per second for 1,400 applicants |

Someone with 400 addresses can fill the queue until the operator rejects those applications. One person can also apply several times, so the listing shows each source.

## With 1,400 applications

Three origin nodes on loopback, on a busy machine, in one run. One process with 1,400 keys called `Enroller` on 32 threads; the mirrors did not run. A command's time includes the JVM's start.

| Step | Time |
|---|---|
| 1,400 applications | 27 s, which is the rate limit; none was refused |
| 1,400 polls | 1.3 s |
| `mirror join` as the next applicant | 2.1 s |
| `admin sign-up list` | 1.6 s, and 1.5 s without applications |
| The dashboard's snapshot | 300 KB in 5 ms |
| `admin sign-up approve --all` | 1.5 s |
| 1,400 enrolments | 6.3 s; p99 259 ms |
| `admin revoke-mirror -` of all 1,400 | 1.7 s |
