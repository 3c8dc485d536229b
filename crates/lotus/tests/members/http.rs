//! Plain HTTP requests with arbitrary headers, which `AdminClient` cannot send.

use crate::venue::{TIMEOUT, Venue};
use std::io::Write;
use std::net::TcpStream;

pub struct Response {
    pub status: u16,
    pub head: String,
    pub body: String,
}

impl Venue {
    /// Sends `request`, such as `GET /health`, without a body to the admin API of `node`.
    pub fn send_http(&self, node: usize, request: &str, headers: &[&str]) -> Response {
        let address = self.cluster.get_config().nodes[node].admin_address;
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut lines: String = headers.iter().flat_map(|header| [header, "\r\n"]).collect();
        if !lines.contains("Host: ") {
            lines += &format!("Host: {address}\r\n");
        }
        write!(stream, "{request} HTTP/1.1\r\nConnection: close\r\n{lines}\r\n").unwrap();
        let text = std::io::read_to_string(stream).unwrap();
        let (head, body) = text.split_once("\r\n\r\n").unwrap();
        Response { status: head[9..12].parse().unwrap(), head: head.into(), body: body.into() }
    }

    pub fn format_admin_header(&self) -> String {
        format!(
            "Authorization: Bearer {}",
            self.cluster.get_config().admin_secret.current.expose_hex()
        )
    }
}
