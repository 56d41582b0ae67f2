//! A greedy client overloads real replicas, beside light clients.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    process::Stdio,
    time::Duration,
};

use socket2::{Domain, Socket, Type};
use stockade_test_support::ChildProcess;

use crate::harness::{Group, REPLICA_COUNT, create_command, create_request, run_json_command, wait_until};

/// Submits from `127.1.0.{host}`, which makes it a client of its own, and returns whether the message is saved.
fn try_save_message(group: &Group, host: u8) -> bool {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 1, 0, host], 0)).into()).unwrap();
    let port = group.base_port + u16::from(host) % REPLICA_COUNT as u16;
    socket.connect(&SocketAddr::from(([127, 0, 0, 1], port)).into()).unwrap();
    let (mut stream, body) = (TcpStream::from(socket), create_request(&[host; 512]).to_string());
    let head = format!("POST /v1/messages HTTP/1.1\r\nconnection: close\r\ncontent-length: {}", body.len());
    write!(stream, "{head}\r\n\r\n{body}").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    let is_saved = response.starts_with("HTTP/1.1 200");
    if !is_saved {
        eprintln!("refused: {}", response.lines().last().unwrap_or_default());
    }
    is_saved
}

#[test]
fn greedy_client_gets_busy_instead_of_light_ones_and_doctor_names_it() {
    let group = Group::start("--parameter block_interval_ms=140 --parameter capacity_bytes_per_s=4500000");
    let arguments = "load --group group.toml --rate 1500 --payload-bytes 8000 --duration-s 600";
    let _load = ChildProcess::start(
        create_command(group.get_path(), arguments).stdout(Stdio::null()).stderr(Stdio::null()),
    );
    let is_refusing = |replica| group.get(replica, "/v1/status").1["busy_count"].as_u64() > Some(0);
    wait_until("every replica refuses messages", || (0..REPLICA_COUNT).all(is_refusing));
    let count_refusals = |host| {
        let is_refused = |_: &_| {
            std::thread::sleep(Duration::from_millis(100));
            !try_save_message(&group, host)
        };
        (0..10).filter(is_refused).count()
    };
    let refused_count: usize = std::thread::scope(|scope| {
        let clients: Vec<_> = (1..=40).map(|host| scope.spawn(move || count_refusals(host))).collect();
        clients.into_iter().map(|client| client.join().unwrap()).sum()
    });
    assert!(refused_count <= 4, "{refused_count} of the 400 messages of light clients were refused");

    let diagnosis = run_json_command(group.get_path(), "doctor --group group.toml");
    let writer = &diagnosis["heaviest_writers"][0];
    assert!(writer["client"] == "127.0.0.1" && writer["busy_per_s"].as_u64() > Some(0), "{diagnosis}");
    assert_ne!(diagnosis["busy_causes"], serde_json::json!({}));
}

#[test]
fn status_names_the_heaviest_reader() {
    let group = Group::start("");
    group.save_message(0, &create_request(&[0; 20_000]));
    assert_eq!(group.get(0, "/v1/messages").0, 200);
    wait_until("the reader is listed", || {
        group.get(0, "/v1/status").1["heaviest_readers"][0]["client"] == "127.0.0.1"
    });
}
