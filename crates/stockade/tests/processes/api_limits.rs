//! API clients that misbehave below gRPC and JSON, against a replica process.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use stockade_test_support::ChildProcess;

use crate::harness::{Group, create_request, get_binary_path, wait_until};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
/// A receiver ignores frames of an unknown type.
const UNKNOWN: u8 = 0x77;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const MAX_WINDOW_BYTES: u32 = (1 << 31) - 1;
const SUBMIT_STREAM_PATH: &str = "/stockade.v1.Stockade/SubmitStream";

/// Replica 0, which is killed when this is dropped.
struct ReplicaProcess(ChildProcess);

impl ReplicaProcess {
    fn start(group: &Group, open_file_limit: u32) -> Self {
        let script =
            format!(r#"ulimit -n {open_file_limit} && exec "$0" run --config replica-0/config.toml"#);
        let mut command = Command::new("sh");
        command.args(["-c", &script]).arg(get_binary_path()).current_dir(group.get_path());
        let process = Self(ChildProcess::start(command.stderr(Stdio::null())));
        wait_until("the replica serves its API", || group.get(0, "/livez").0 == 200);
        process
    }

    fn read_peak_rss_mib(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0.id())).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    }
}

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
}

/// Returns the preface of a client that grants `window_bytes` to each stream.
fn encode_preface(window_bytes: u32) -> Vec<u8> {
    let settings = encode_frame(SETTINGS, 0, 0, &[&[0, 4], &window_bytes.to_be_bytes()[..]].concat());
    let update = encode_frame(WINDOW_UPDATE, 0, 0, &(MAX_WINDOW_BYTES - 65_535).to_be_bytes());
    [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &settings, &update].concat()
}

/// Returns the HPACK block of a GET, or of a gRPC call if `path` names a service.
fn encode_head(path: &str) -> Vec<u8> {
    let is_grpc = path.starts_with("/stockade.");
    let content_type: &[u8] = if is_grpc { b"\x0f\x10\x10application/grpc" } else { b"" };
    [&[0x82 + u8::from(is_grpc), 0x86, 4, path.len() as u8], path.as_bytes(), content_type].concat()
}

fn encode_grpc_message(message: &[u8]) -> Vec<u8> {
    [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat()
}

/// Returns the ids of 1,024 streams, which no other round uses.
fn list_stream_ids(round: u32) -> impl Iterator<Item = u32> {
    (0..1024).map(move |index| 2 * (1024 * round + index) + 1)
}

fn encode_requests(round: u32, block: &[u8]) -> Vec<u8> {
    list_stream_ids(round).flat_map(|id| encode_frame(HEADERS, END_HEADERS | END_STREAM, id, block)).collect()
}

/// The name, the window that the client grants, and what it sends in each round. It never reads.
type Attack = (&'static str, u32, fn(u32) -> Vec<u8>);

const ATTACKS: [Attack; 6] = [
    ("large responses without a window", 0, |round| encode_requests(round, &encode_head("/metrics"))),
    ("responses that fill the socket", MAX_WINDOW_BYTES, |round| {
        encode_requests(round, &encode_head("/metrics"))
    }),
    ("requests that are reset in the next round", MAX_WINDOW_BYTES, |round| {
        let previous_ids = round.checked_sub(1).into_iter().flat_map(list_stream_ids);
        let resets = previous_ids.flat_map(|id| encode_frame(RST_STREAM, 0, id, &[0, 0, 0, 8]));
        resets.chain(encode_requests(round, &encode_head("/status.js"))).collect()
    }),
    ("headers that expand when they are decoded", 0, |round| {
        // Each byte is the static table's entry `accept-encoding: gzip, deflate`.
        encode_requests(round, &[encode_head("/v1/messages"), vec![0x90; 250]].concat())
    }),
    ("streams whose refusals are larger than their submissions", 0, |round| {
        let batch = encode_grpc_message(&[0x0a, 0].repeat(4096));
        let open_stream = |id| {
            [
                encode_frame(HEADERS, END_HEADERS, id, &encode_head(SUBMIT_STREAM_PATH)),
                encode_frame(DATA, 0, id, &batch),
            ]
        };
        list_stream_ids(round).take(6).flat_map(open_stream).flatten().collect()
    }),
    ("unread frames that each pin a read buffer", 0, |round| {
        let mut bytes = Vec::new();
        if round == 0 {
            bytes.extend(encode_frame(HEADERS, END_HEADERS, 1, &encode_head(SUBMIT_STREAM_PATH)));
            bytes.extend(encode_frame(DATA, 0, 1, &encode_grpc_message(&[0x0a, 0])));
        }
        let frames =
            [encode_frame(DATA, 0, 1, &[0; 260]), encode_frame(UNKNOWN, 0, 0, &[0; 16_000])].concat();
        bytes.extend(frames.repeat(if round == 0 { 0 } else { 40 }));
        bytes
    }),
];

/// Returns by how many MiB the attack raises the replica's peak RSS.
fn run_attack((name, window_bytes, encode_round): Attack, connection_count: usize, duration_s: u64) -> u64 {
    let group = Group::initialize("");
    let replica = ReplicaProcess::start(&group, 1024);
    let initial_mib = replica.read_peak_rss_mib();
    // Each connection keeps the bytes that its socket has not taken, and its next round.
    let connect = || {
        let stream = TcpStream::connect(("127.0.0.1", group.base_port)).unwrap();
        stream.set_nonblocking(true).unwrap();
        (stream, encode_preface(window_bytes), 0)
    };
    let mut connections: Vec<_> = (0..connection_count).map(|_| connect()).collect();
    let mut rounds = Vec::new();
    let deadline = Instant::now() + Duration::from_secs(duration_s);
    // A busy machine would otherwise run too few rounds to show any growth.
    for round in (0..).take_while(|&round| round < 10 || Instant::now() < deadline) {
        rounds.push(encode_round(round));
        for connection in &mut connections {
            let (stream, unsent, next_round) = connection;
            if unsent.is_empty() || *next_round == 0 {
                unsent.extend_from_slice(&rounds[*next_round]);
                *next_round += 1;
            }
            match stream.write(unsent) {
                Ok(written_count) => drop(unsent.drain(..written_count)),
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {}
                Err(_) => *connection = connect(),
            }
        }
        // The API has one thread, so this request waits for those that arrived before it.
        let start = Instant::now();
        wait_until("the replica answers a probe", || group.get(0, "/livez").0 == 200);
        std::thread::sleep(Duration::from_millis(100).saturating_sub(start.elapsed()));
    }
    let growth_mib = replica.read_peak_rss_mib() - initial_mib;
    eprintln!("{name}: {growth_mib} MiB");
    growth_mib
}

#[test]
fn unread_responses_do_not_grow_the_replica() {
    let growth_mib = run_attack(ATTACKS[0], 100, 1);
    assert!(growth_mib < 128, "growth_mib is {growth_mib}");
}

#[test]
fn no_brief_http2_attack_grows_the_replica() {
    let growths_mib = ATTACKS.map(|attack| run_attack(attack, 20, 0));
    assert!(growths_mib.iter().all(|&growth_mib| growth_mib < 128), "growths_mib are {growths_mib:?}");
}

#[test]
#[ignore = "takes several minutes; run it with --release"]
fn no_http2_attack_grows_the_replica() {
    let growths_mib = ATTACKS.map(|attack| run_attack(attack, 500, 30));
    assert!(growths_mib.iter().all(|&growth_mib| growth_mib < 192), "growths_mib are {growths_mib:?}");
}

/// The HTTP/2 library warns about each answer to a ping that it has not sent.
#[test]
fn client_cannot_raise_the_log_rate() {
    let group = Group::start("");
    let mut stream = TcpStream::connect(("127.0.0.1", group.base_port)).unwrap();
    let (answers, ping) =
        (encode_frame(PING, ACK, 0, &[1; 8]).repeat(500), encode_frame(PING, 0, 0, b"sentinel"));
    stream.write_all(&[encode_preface(0), answers, ping].concat()).unwrap();
    let mut received = Vec::new();
    while !received.ends_with(b"sentinel") {
        let mut byte = [0];
        stream.read_exact(&mut byte).unwrap();
        received.extend(byte);
    }
    group.save_message(0, &create_request(b"after the frames"));
    let log = fs::read_to_string(group.get_path().join("replica-0.log")).unwrap();
    assert!(log.contains("ready") && log.lines().count() < 50, "{log}");
}

#[test]
fn idle_connections_leave_descriptors_for_the_log() {
    let mut group = Group::initialize("");
    let config_path = group.get_path().join("replica-0/config.toml");
    let tables = "\n[snapshots]\nsegment_bytes = 1048576\n[api]\nrequest_timeout_ms = 600000\n";
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap() + tables).unwrap();
    let mut replica = ReplicaProcess::start(&group, 256);
    (1..4).for_each(|replica| group.start_replica(replica));
    group.wait_until_ready();
    let connections: Vec<_> =
        (0..300).map(|_| TcpStream::connect(("127.0.0.1", group.base_port)).unwrap()).collect();
    // Replica 0 is now in every quorum.
    group.stop_replica(3, nix::sys::signal::Signal::SIGKILL);
    for index in 0..8 {
        wait_until("the message is saved", || {
            assert!(replica.0.try_wait().unwrap().is_none(), "the replica has exited");
            group.post_message(1, &create_request(&vec![index; 500_000])).0 == 200
        });
    }
    drop(connections);
}

/// A replica at its limit on threads would abort.
#[test]
fn read_starts_no_thread() {
    let group = Group::initialize("");
    let replica = ReplicaProcess::start(&group, 1024);
    let count_threads = || fs::read_dir(format!("/proc/{}/task", replica.0.id())).unwrap().count();
    let initial_count = count_threads();
    assert_eq!(group.get(0, "/v1/evidence").0, 200);
    assert!(count_threads() <= initial_count);
}

/// Half of the clients use HTTP/1, and half keep a submission stream, as the libraries do. All share one address.
#[test]
fn replica_serves_ten_thousand_idle_clients_with_its_defaults() {
    use nix::sys::resource::{Resource, getrlimit, setrlimit};
    let (_, open_file_limit) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    assert!(open_file_limit >= 11_000, "the test needs 11,000 file descriptors, not {open_file_limit}");
    setrlimit(Resource::RLIMIT_NOFILE, open_file_limit, open_file_limit).unwrap();
    let mut group = Group::initialize("");
    let replica = ReplicaProcess::start(&group, 11_000);
    (1..4).for_each(|replica| group.start_replica(replica));
    group.wait_until_ready();
    let initial_mib = replica.read_peak_rss_mib();
    let connect = || TcpStream::connect(("127.0.0.1", group.base_port)).unwrap();
    let open_stream = |_| {
        let (mut stream, head) = (connect(), encode_head(SUBMIT_STREAM_PATH));
        stream
            .write_all(&[encode_preface(65_535), encode_frame(HEADERS, END_HEADERS, 1, &head)].concat())
            .unwrap();
        let mut header = [0; 9];
        while header[3] != HEADERS {
            stream.read_exact(&mut header).unwrap();
            stream.read_exact(&mut vec![0; header[2].into()]).unwrap();
        }
        assert_eq!(header[4] & END_STREAM, 0, "the submission stream is refused");
        stream
    };
    let _streams: Vec<_> = (0..5_000).map(open_stream).collect();
    let mut connections: Vec<_> = (0..5_000).map(|_| connect()).collect();
    let body = create_request(b"").to_string();
    let request = format!("POST /v1/messages HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    connections.iter_mut().for_each(|connection| connection.write_all(request.as_bytes()).unwrap());
    for connection in &mut connections {
        let mut start = [0; b"HTTP/1.1 200".len()];
        connection.read_exact(&mut start).unwrap();
        assert_eq!(String::from_utf8_lossy(&start), "HTTP/1.1 200");
    }
    assert_eq!(group.get(0, "/v1/status").0, 200);
    group.save_message(0, &create_request(b"new client"));
    let growth_mib = replica.read_peak_rss_mib() - initial_mib;
    eprintln!("growth_mib is {growth_mib}");
    assert!(
        growth_mib < 10_000 * 49 / 1024,
        "growth_mib {growth_mib} exceeds the declared 49 KiB per connection"
    );
}
