# TLS and connection limits

## Problem

Logins carry a secret, so a listener could leave loopback only on a private network. TLS had to cover five
protocols without touching the simulator, stalling the scheduler or making input look newer than it is.
Separately, a full node closed every new connection, so idle connections renewed every 5 s locked members
out, and the admin API could use up the journal's descriptors.

## Where TLS goes

It is in the driver, below the socket port, so no protocol knows about it. A session never keeps decrypted
input: each read delivers every record that it completes, even up to two records beyond the process's input
limit. Otherwise there would be input that no readiness event announces and that needs its own arrival time.

## Handshakes

A handshake costs a node 145 µs in memory, and about 380 µs of thread time on an oversubscribed host (3.2 to
3.5 s for 9,000). So 30,000 logins in 2 s would take 14 to 36% of each of 16 schedulers.

| Option | Result |
|---|---|
| On the scheduler, one per iteration | not built: it adds that time to every order during a login storm |
| A thread with its own poller owns the socket until the end | not built: it needs a second way to date input, and a login arrives with the last handshake message |
| The stream moves to a thread for one non-blocking step | chosen: the socket stays in the scheduler's poller, and the process's login timeout covers the handshake |

Peers have their own thread. While 128 steps wait for a client thread, the node stops accepting clients;
otherwise a storm would reach the limit of unauthenticated connections and evict those about to finish.
Resumption is off, because a client that reconnects goes to another node.

## What went wrong

- The first provider was `ring`, which rustls deprecates. `aws-lc-rs` also needs only a C compiler. It spends
  about 420 million instructions once per process, which we attribute to seeding its generator.
- We assumed that `rcgen::KeyPair::generate` makes P-256 keys. Callgrind showed P-384. Naming the curve took a
  handshake from 9.2 to 4.7 million instructions: 255 to 145 µs for the node, 840 to 390 µs for the client.
- The client was the bottleneck, not the node. After a gateway kill, one generator ran 400 handshakes in a row
  and fell 112 to 116 ms behind schedule at p99 (0.1 to 0.4 ms without TLS; debug build, P-384). One handshake
  per poller iteration, together with spreading idle sessions' logins 1 ms apart, gave 1.0 to 1.1 ms; the two were
  not measured separately. Requests due while disconnected rose from 34–39 to 78–95.

Three runs each with 3,000 sessions per node peaked at 187 to 191 MB without TLS and 228 to 234 MB with it.
Half of a small record's 2,850 instructions are in the cipher, so a record layer of our own could save at most
0.2 µs per record. It was not built.

## Reconnect storms in the client

One handshake per iteration was not enough. With default options all sessions of a failed gateway started their
handshakes within 5 ms, most of them waited past the 100 ms login timeout, and each retry generated new keys.

A poller now starts a handshake only in an iteration that had none to finish, so the login timeout starts when there
is time for the work. A fixed limit of open handshakes was rejected by reasoning: attempts at a silent gateway would
fill it. One poller with 3,750 sessions whose gateway is killed, alternating runs of a debug build on a busy host:

| | Last login | Login of the one trading session | Failed attempts | Longest iteration |
|---|---|---|---|---|
| All at once | 10.6, 12.2, 10.3 s | 9.4, 10.6, 9.6 s | 33,000 to 35,000 | 289 to 372 ms |
| Paced, trading sessions first | 2.6, 2.0, 1.7 s | 137, 113, 93 ms | 0 | 25 to 39 ms |

The rest is the client's 0.4 ms per handshake, so one thread cannot return more than about 2,000 sessions within a
second. Resumption would need a ticket key shared by all nodes, and was not built. The load generator no longer
spreads its idle sessions 1 ms apart for TLS.

### Handshake threads

A handshake still cost a poller 340 µs, against about 300 µs for the sockets and the login. By a profile, caching the verified chain would save 60 µs and resumption twice that, so neither was built.
A poller with 128 machines now lends the TLS session to one of three threads for the key generation and for each step, and keeps all I/O. Moving the socket too, as a node does, would let an event of a closed
connection reach the next owner of its key. Keys are generated only once TCP has connected, so attempts at a dead node cost none and cannot fill the threads' queues.

After a restart of three nodes, 18,000 sessions returned at 2,320 to 2,700 per second instead of 1,410 to 1,540, in one run each. The nodes shared the same four CPUs; the rate with more was not measured.

## Eviction

Closing the oldest unauthenticated connection lets a fast flood evict a member between its connect and its login.
A fixed limit per host breaks a firm that logs in thousands of sessions from one address. Evicting from the host
with the most needs no such limit. The same table bounds one session's connections, because feed logins were
unlimited and one member could have filled a node.

The first limits for the peer and admin listeners were constants, 320 together. With an open file limit of 1,024
that exceeds the reserve of 256, so they are now fractions of it.

## Cost in release 0.1.0

On an AMD EPYC virtual machine that was busy with other work, in memory, without system calls:

| | Node | Client | Instructions |
|---|---|---|---|
| Handshake (X25519MLKEM768, ECDSA P-256) | 140 to 150 µs | 380 to 400 µs | 4.7 million for both ends |
| Decrypt and encrypt a record of 80 bytes (AES-128-GCM) | 0.9 µs | 0.9 µs | 5,700 for one end |
| The same for 1 KiB | 1.4 µs | 1.5 µs | 10,700 for one end |

A node needs about 14 KB more memory per connection. It runs handshakes on two threads for clients and one
for peers, so they do not stall trading. The instruction counts are for AES-NI, because Valgrind lacks VAES.

```sh
cargo bench -p lotus-tls --bench cost    # prints the path of the executable
valgrind --tool=callgrind --dump-before=cost::print_result EXECUTABLE
lotus bench --scenario steady --set force_tls=true
```
