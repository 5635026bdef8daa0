//! Keys, tokens and the refusal to run open by accident, on real processes.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use roundhouse_client::{Access, At, Batch, Client, Definition, Error, Graph, Options, Update};
use roundhouse_keys::client_tls;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};
use tempfile::TempDir;

/// The first node's own port, and its gateway's. Linux hands out only higher ones, so no connection can have taken them.
const PORTS: [u16; 2] = [7300, 7400];

/// A cluster that is run from a configuration, as on several machines.
struct Site {
    dir: TempDir,
    host: String,
    nodes: Vec<Child>,
}

impl Site {
    fn new(host: String, settings: &Value) -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("config.json"), settings.to_string()).unwrap();
        Self { dir, host, nodes: Vec::new() }
    }

    /// A node that would listen on every address, at any free ports.
    fn open_to_all(mut settings: Value) -> Self {
        settings["nodes"] = json!([{"id": 0, "address": "0.0.0.0:0", "http": "0.0.0.0:0"}]);
        Self::new("0.0.0.0".into(), &settings)
    }

    /// Three running nodes, on an address that belongs to this process and to the test of this `number`.
    fn with_keys(number: u8) -> Self {
        Self::with_keys_and(number, |_| {})
    }

    /// The same, with something done once the keys are made.
    fn with_keys_and(number: u8, prepare: impl FnOnce(&Self)) -> Self {
        let [.., high, low] = std::process::id().to_be_bytes();
        let host = format!("127.{number}.{high}.{low}");
        let settings = json!({"hosts": [host], "nodes_per_host": 3, "keys": "keys", "manual_batches": true});
        let mut site = Self::new(host, &settings);
        assert!(site.run("keys").status.success());
        prepare(&site);
        let start = |id| site.command(&format!("node --dir . --id {id}")).stderr(Stdio::null()).spawn().unwrap();
        site.nodes = (0..3).map(start).collect();
        site
    }

    fn gateway(&self) -> String {
        format!("{}:{}", self.host, PORTS[1])
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_roundhouse"));
        command.args(words.split(' ')).args(["--config", "config.json"]).current_dir(self.dir.path());
        command
    }

    fn run(&self, words: &str) -> Output {
        self.command(words).output().unwrap()
    }

    fn token(&self, right: &str) -> String {
        fs::read_to_string(self.dir.path().join(format!("keys/{right}.token"))).unwrap().trim().into()
    }

    fn client(&self, token: Option<String>) -> Client {
        let access = Access { token, ca_file: Some(self.dir.path().join("keys/ca.pem")) };
        Client::with_access([self.gateway()], &access).unwrap()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.nodes.iter_mut().for_each(|node| drop(node.kill().and_then(|()| node.wait())));
    }
}

fn status<T>(outcome: Result<T, Error>) -> u16 {
    match outcome {
        Ok(_) => 200,
        Err(Error::Refused { status, .. }) => status,
        Err(_) => 0,
    }
}

fn complaint(output: Output) -> String {
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_node_leaves_loopback_only_with_tls_or_by_the_operators_word() {
    assert!(complaint(Site::open_to_all(json!({})).run("node --dir . --id 0")).contains(r#""insecure": true"#));
    let site = Site::open_to_all(json!({"keys": "keys"}));
    assert!(complaint(site.run("node --dir . --id 0")).contains("node.pem"));
    site.run("keys");
    fs::remove_file(site.dir.path().join("keys/gateway.pem")).unwrap();
    assert!(complaint(site.run("node --dir . --id 0")).contains("gateway.pem"));
    assert_eq!(site.run("keys").stdout, b"made gateway.pem\n");
    // It gets past its ports, and stops at a data folder that cannot be made.
    let site = Site::open_to_all(json!({"insecure": true}));
    assert!(complaint(site.run("node --dir config.json --id 0")).contains("cannot use config.json/node-0"));
}

#[test]
fn keys_says_when_the_issuer_is_missing_or_replaced() {
    let site = Site::open_to_all(json!({"keys": "keys"}));
    let remarks = || String::from_utf8(site.run("keys").stderr).unwrap();
    remarks();
    assert_eq!(remarks(), "");
    for (deleted, words) in [("ca.pem", "cannot be made again"), ("gateway.pem", "ca.pem is new")] {
        fs::remove_file(site.dir.path().join("keys").join(deleted)).unwrap();
        assert!(remarks().contains(words), "{deleted}");
    }
}

#[test]
fn keys_leaves_no_file_that_would_keep_a_node_from_starting() {
    let site = Site::open_to_all(json!({"keys": "keys"}));
    let (folder, mut cramped) = (site.dir.path().join("keys"), Command::new("prlimit"));
    cramped.args(["--fsize=0", "--core=0", env!("CARGO_BIN_EXE_roundhouse"), "keys", "--config", "config.json"]);
    assert!(!cramped.current_dir(site.dir.path()).output().unwrap().status.success());
    assert!(site.run("keys").status.success());
    let keys = roundhouse_keys::Keys::at(&folder);
    assert!(keys.node_tls().is_ok());

    fs::write(folder.join("limited.tokens"), "0123456789abcdef read berlin").unwrap();
    let added = site.run("keys --token write --graphs compat").stdout;
    let tokens = keys.tokens();
    assert!([b"0123456789abcdef", added.trim_ascii()].iter().all(|token| tokens.grant_of(token).is_some()));
}

#[test]
fn a_new_gateway_that_the_certificate_cannot_name_is_pointed_out() {
    let [.., high, low] = std::process::id().to_be_bytes();
    let [old, new] = [78, 79].map(|number| format!("127.{number}.{high}.{low}"));
    let site = Site::new(old.clone(), &json!({"hosts": [old], "nodes_per_host": 3, "keys": "keys"}));
    site.run("keys");
    // As on another machine than the one where the keys were made.
    fs::remove_file(site.dir.path().join("config.issuer")).unwrap();
    // No node runs, so the command lists the new one and gives up.
    let words = |host| complaint(site.run(&format!("replace --id 0 --address {host}:7310 --patience 1ms")));
    assert!(!words(&old).contains("gateway.pem"));
    assert!(words(&new).contains(&format!("until gateway.pem names {new}")));
}

#[test]
fn a_host_is_added_to_the_certificate_under_the_same_issuer_unless_that_is_the_operators_own() {
    let site = Site::open_to_all(json!({"keys": "keys"}));
    let read = |name: &str| fs::read_to_string(site.dir.path().join("keys").join(name)).unwrap();
    site.run("keys --host first");
    let (issuer, earlier) = (read("ca.pem"), read("gateway.pem"));
    assert_eq!(site.run("keys --host second").stdout, b"added hosts to gateway.pem\n");
    assert_eq!(site.run("keys --host first --host second").stdout, b"");
    assert!(read("ca.pem") == issuer && read("gateway.pem") != earlier);
    fs::write(site.dir.path().join("keys/gateway.pem"), &earlier).unwrap();
    assert!(site.run("keys --host third").stdout.is_empty() && read("gateway.pem") == earlier);
}

#[test]
fn a_host_that_cannot_be_added_to_the_certificate_is_refused_with_the_reason() {
    let site = Site::open_to_all(json!({"keys": "keys"}));
    site.run("keys --host first --host *.example.com");
    fs::remove_file(site.dir.path().join("config.issuer")).unwrap();
    let again = site.run("keys --host first --host *.example.com");
    assert!(again.status.success() && again.stderr.is_empty(), "{again:?}");
    let said = complaint(site.run("keys --host first --host second"));
    assert!(said.contains("does not name second,") && said.contains("config.issuer"), "{said}");
}

#[test]
fn a_gateway_that_would_refuse_valid_tokens_does_not_start() {
    let site = Site::open_to_all(json!({"keys": "keys"}));
    let path = |name: &str| site.dir.path().join("keys").join(name);
    // If it gets past its ports, it stops at a data folder that cannot be made.
    let words = || complaint(site.run("node --dir config.json --id 0"));
    site.run("keys");
    fs::create_dir(path("limited.tokens")).unwrap();
    assert!(words().contains("cannot use config.json/node-0"));
    fs::remove_file(path("write.token")).unwrap();
    assert!(words().contains("would refuse valid tokens") && words().contains("write.token"));
    ["read.token", "write.token", "admin.token"].iter().for_each(|name| fs::write(path(name), "short").unwrap());
    assert!(words().contains("would refuse valid tokens"));
}

#[test]
fn an_insecure_gateway_answers_only_to_the_names_that_it_was_given() {
    let [.., high, low] = std::process::id().to_be_bytes();
    let host = format!("127.77.{high}.{low}");
    let settings = json!({"hosts": [host], "insecure": true, "gateway_names": ["freight.example"]});
    let mut site = Site::new(host, &settings);
    site.nodes.push(site.command("node --dir . --id 0").stderr(Stdio::null()).spawn().unwrap());
    let status = |name: &str| {
        let mut connect = (0..1800)
            .map(|_| TcpStream::connect(site.gateway()).map_err(|_| std::thread::sleep(Duration::from_millis(100))));
        let mut socket = connect.find_map(Result::ok).expect("the node listens");
        write!(socket, "GET /openapi.json HTTP/1.0\r\nHost: {name}:7400\r\n\r\n").unwrap();
        std::io::read_to_string(socket).unwrap()[9..12].to_owned()
    };
    assert_eq!(["localhost", &site.host, "freight.example"].map(status), ["200"; 3]);
    assert_eq!(["evil.example", "intranet"].map(status), ["403"; 2]);
}

#[tokio::test]
async fn each_token_allows_its_own_and_no_more() {
    let site = Site::with_keys(11);
    let updates = Vec::from_iter((0..30_000).map(|id| Update::insert(id, id)));
    for (token, expected) in [
        (Some(site.token("admin")), [200, 200, 200]),
        (Some(site.token("write")), [200, 200, 403]),
        (Some(site.token("read")), [200, 403, 403]),
        (Some(site.token("admin")[1..].into()), [401; 3]),
        (None, [401; 3]),
    ] {
        let client = site.client(token);
        let read = status(client.matching(At::Latest).await);
        let write = status(client.producer().send(Graph::Compat, &updates).await);
        assert_eq!([read, write, status(client.close_batch().await)], expected);
    }
    let reader = site.client(Some(site.token("read")));
    let matching = reader.matching(At::AtLeast(Batch(1))).await.unwrap();
    let (_, pairs) = reader.all_pairs(At::Exactly(matching.batch)).await.unwrap();
    assert_eq!((matching.edges, matching.size), (updates.len() as u64, pairs.len() as u64));

    let impatient = Options { patience: Duration::from_secs(1), ..Options::default() };
    let plain = Access { token: Some(site.token("read")), ca_file: None };
    let plain = Client::with_access([site.gateway()], &plain).unwrap();
    assert_eq!(status(plain.with_options(impatient).status().await), 0);

    let tls = client_tls(Some(&site.dir.path().join("keys/ca.pem"))).unwrap();
    let browser = reqwest::Client::builder().no_proxy().tls_backend_preconfigured(tls).build().unwrap();
    let url = |path| format!("https://{}{path}", site.gateway());
    for (request, expected) in [
        (browser.get(url("/healthz")), 200),
        (browser.get(url("/metrics")), 401),
        (browser.get(url("/no-such-route")), 401),
        (browser.get(url("/")).basic_auth("", Some(site.token("read"))), 200),
        (browser.post(url("/v1/batches")).basic_auth("", Some(site.token("admin"))), 403),
    ] {
        assert_eq!(request.send().await.unwrap().status(), expected);
    }
}

#[tokio::test]
async fn only_who_has_the_nodes_key_changes_the_members() {
    let site = Site::with_keys(12);
    site.client(Some(site.token("read"))).matching(At::Latest).await.unwrap();
    assert!(complaint(site.run("drain --id 2")).contains("at least 3 workers"), "the leader has answered");
    fs::remove_file(site.dir.path().join("keys/node.pem")).unwrap();
    site.run("keys");
    assert!(complaint(site.run("drain --id 2 --patience 1s")).contains("no progress"));
}

/// Each stranger begins a handshake message of the largest size, and sends all but the end of it.
#[tokio::test]
async fn half_sent_handshakes_leave_a_node_serving_and_under_its_cap() {
    let site = Site::with_keys(13);
    let client = site.client(Some(site.token("write")));
    client.matching(At::Latest).await.unwrap();
    let message = [&[1, 0, 0xff, 0xf0][..], &[0; 60_000]].concat();
    let record = |part: &[u8]| [&[22, 3, 1][..], &(part.len() as u16).to_be_bytes(), part].concat();
    let wire: Vec<u8> = message.chunks(16_000).flat_map(record).collect();
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let stranger =
        |port| TcpStream::connect((&*site.host, port)).inspect(|mut socket| drop(socket.write_all(&wire))).unwrap();
    let _strangers = Vec::from_iter((0..1500).flat_map(|_| PORTS).map(stranger));

    client.producer().send(Graph::Compat, &[Update::insert(1, 1)]).await.unwrap();
    let facts = fs::read_to_string(format!("/proc/{}/status", site.nodes[0].id())).unwrap();
    let peak = facts.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")?.parse().ok());
    assert!(peak.is_some_and(|kib: u64| kib < 64 << 10), "{peak:?} KiB");
}

#[tokio::test]
async fn a_limited_token_reaches_its_graphs_and_learns_of_no_others() {
    let mut tokens = Vec::new();
    let site = Site::with_keys_and(41, |site| {
        for words in ["admin --graphs acme-*", "write --graphs acme-berlin,compat"] {
            tokens.push(String::from_utf8(site.run(&format!("keys --token {words}")).stdout).unwrap());
        }
    });
    let [admin, writer] = [0, 1].map(|place| site.client(Some(tokens[place].clone())));
    let (berlin, paris, matching) =
        ("acme-berlin".parse().unwrap(), "acme-paris".parse().unwrap(), Definition::matching(false));
    for graph in [berlin, paris] {
        admin.create_graph(graph, &matching).await.unwrap();
    }
    writer.producer().send(berlin, &[Update::insert(1, 2)]).await.unwrap();
    writer.on(berlin).matching(At::Latest).await.unwrap();
    assert_eq!(Vec::from_iter(writer.graphs().await.unwrap().iter().map(|graph| graph.name)), [berlin, Graph::Compat]);
    let refusals = [
        writer.producer().send(paris, &[Update::insert(1, 2)]).await.err(),
        writer.on(paris).matching(At::Latest).await.err(),
        writer.drop_graph(berlin).await.err(),
        site.client(Some(site.token("write"))).create_graph(berlin, &matching).await.err(),
        admin.drop_graph(Graph::Compat).await.err(),
        admin.close_batch().await.err(),
        admin.status().await.err(),
    ];
    assert!(refusals.iter().all(|error| matches!(error, Some(Error::Refused { status: 403, .. }))), "{refusals:?}");
}

#[tokio::test]
async fn running_gateways_honour_a_new_token_and_end_its_subscription_when_it_is_revoked() {
    let site = Site::with_keys(47);
    let admin = site.client(Some(site.token("admin")));
    admin.matching(At::Latest).await.unwrap();
    let token = String::from_utf8(site.run("keys --token read --graphs compat").stdout).unwrap();
    let reader = site.client(Some(token.clone()));
    let until_status = async |wanted| {
        while status(reader.matching(At::Latest).await) != wanted {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), until_status(200)).await.unwrap();

    let tls = client_tls(Some(&site.dir.path().join("keys/ca.pem"))).unwrap();
    let http = reqwest::Client::builder().tls_backend_preconfigured(tls).no_proxy().build().unwrap();
    let url = format!("https://{}/v1/graphs/compat/matching/subscribe", site.gateway());
    let mut stream = http.get(url).bearer_auth(token.trim()).send().await.unwrap().error_for_status().unwrap();
    fs::write(site.dir.path().join("keys/limited.tokens"), "").unwrap();
    tokio::time::timeout(Duration::from_secs(60), until_status(401)).await.unwrap();
    admin.producer().send(Graph::Compat, &[Update::insert(1, 2)]).await.unwrap();
    admin.close_batch().await.unwrap();
    while let Ok(Some(chunk)) = stream.chunk().await {
        assert!(!String::from_utf8_lossy(&chunk).contains("event: changes"));
    }
}

impl Site {
    /// Running nodes, and a token of each right for `compat` alone.
    fn with_limited_tokens(number: u8) -> (Self, [String; 3]) {
        let mut tokens = None;
        let site = Self::with_keys_and(number, |site| {
            let made = |right| site.run(&format!("keys --token {right} --graphs compat")).stdout;
            tokens = Some(RIGHTS.map(|right| String::from_utf8(made(right)).unwrap().trim().to_owned()));
        });
        (site, tokens.unwrap())
    }

    /// A client that repeats nothing, once the cluster serves.
    async fn plain_client(&self) -> reqwest::Client {
        self.client(Some(self.token("read"))).matching(At::Latest).await.unwrap();
        let tls = client_tls(Some(&self.dir.path().join("keys/ca.pem"))).unwrap();
        reqwest::Client::builder().tls_backend_preconfigured(tls).no_proxy().build().unwrap()
    }
}

const RIGHTS: [&str; 3] = ["read", "write", "admin"];

#[tokio::test]
async fn every_route_takes_just_the_tokens_that_it_should() {
    let (site, limited) = Site::with_limited_tokens(48);
    let (http, url) = (site.plain_client().await, |path: &str| format!("https://{}{path}", site.gateway()));
    let get = async |path| http.get(url(path)).bearer_auth(site.token("read")).send().await.unwrap();
    let policy = get("/").await.headers()["content-security-policy"].clone();
    assert!(policy.to_str().unwrap().contains("frame-ancestors 'none'"));
    let api: Value = serde_json::from_slice(&get("/openapi.json").await.bytes().await.unwrap()).unwrap();
    let described = api["paths"].as_object().unwrap().iter();
    let routes = described.flat_map(|(path, it)| it.as_object().unwrap().keys().map(|method| (&**method, &**path)));
    let routes = Vec::from_iter(routes.chain([("get", "/"), ("get", "/console.js"), ("get", "/openapi.json")]));
    assert!(routes.len() > 35);
    for (method, path) in routes {
        let of_graph = path.strip_prefix("/v1/graphs/{graph}");
        let needed = match (method, of_graph.unwrap_or(path)) {
            ("get", "/healthz" | "/readyz") => None,
            ("get", _) | ("post", "/betweenness/what-if") => Some(0),
            ("post", "/updates" | "/matching/claims" | "/matching/claims/import") => Some(1),
            _ => Some(2),
        };
        let is_everyones =
            ["/v1/graphs", "/v1/dropped", "/v1/batches/{batch}", "/v1/batches/skip", "/openapi.json"].contains(&path);
        for graph in ["compat", "compat2", "updates", "routes%2F..%2Fcompat"] {
            // No route knows this parameter, so a request that is let in gets 400, and does nothing.
            let url = url(&format!("{}?unknown=1", path.replace("{graph}", graph).replace(['{', '}'], "")));
            let request = || http.request(method.to_uppercase().parse().unwrap(), &url);
            let is_in_reach = is_everyones || (of_graph.is_some() && graph == "compat");
            let mut cases = vec![(request(), 401), (request().bearer_auth("0".repeat(32)), 401)];
            for (right, name) in RIGHTS.into_iter().enumerate() {
                for (token, reaches) in [(&site.token(name), true), (&limited[right], is_in_reach)] {
                    let status = |right| if reaches && Some(right) >= needed { 400 } else { 403 };
                    cases.push((request().bearer_auth(token), status(right)));
                    cases.push((request().basic_auth("", Some(token)), status(0)));
                }
            }
            for (case, (request, status)) in cases.into_iter().enumerate() {
                assert_eq!(
                    request.send().await.unwrap().status(),
                    needed.map_or(400, |_| status),
                    "{method} {url}: {case}"
                );
            }
        }
    }
}

#[tokio::test]
async fn only_the_admins_restore_passes_a_quota() {
    let (site, [_, writer, limited_admin]) = Site::with_limited_tokens(49);
    let http = site.plain_client().await;
    site.client(Some(site.token("admin"))).set_quota(Graph::Compat, Some(1 << 20)).await.unwrap();
    let url = format!("https://{}/v1/graphs/compat/updates?producer=restore.x&seq=1", site.gateway());
    let lines = String::from_iter((0..40_000).map(|id| format!("insert,{id},{id}\n")));
    let refused = [writer, limited_admin, site.token("write")].map(|token| (token, true, 507));
    let of_admin = [(site.token("admin"), false, 507), (site.token("admin"), true, 200)];
    for (token, says_restore, expected) in refused.into_iter().chain(of_admin) {
        let plain = || http.post(&url).bearer_auth(&token).header("content-type", "text/csv").body(lines.clone());
        let request = || if says_restore { plain().header("roundhouse-restore", "true") } else { plain() };
        let mut status = 503;
        while status == 503 {
            status = request().send().await.unwrap().status().as_u16();
        }
        assert_eq!(status, expected);
    }
}

#[tokio::test]
async fn a_token_for_some_graphs_does_not_skip_the_batches_of_others() {
    let (site, limited) = Site::with_limited_tokens(50);
    for token in limited {
        let refusal = site.client(Some(token)).skip_batches_past(roundhouse_model::Batch(1 << 40)).await.unwrap_err();
        assert!(refusal.to_string().contains("403"), "{refusal}");
    }
    site.client(Some(site.token("admin"))).skip_batches_past(roundhouse_model::Batch(1 << 40)).await.unwrap();
}

#[tokio::test]
async fn every_route_that_changes_anything_refuses_a_void_ticket() {
    let site = Site::with_keys(51);
    let (http, url) = (site.plain_client().await, |path: &str| format!("https://{}{path}", site.gateway()));
    let send = async |method: &str, path: &str, ticket: Option<&str>, body: &str| loop {
        let media_type = if body.starts_with('{') { "application/json" } else { "text/csv" };
        let request = http.request(method.to_uppercase().parse().unwrap(), url(path)).bearer_auth(site.token("admin"));
        let request = ticket.into_iter().fold(request, |request, ticket| request.header("roundhouse-ticket", ticket));
        let answer = request.header("content-type", media_type).body(body.to_owned()).send().await.unwrap();
        if answer.status() != 503 {
            break answer;
        }
    };
    let definition = r#"{"measure": "matching"}"#;
    let old = send("post", "/v1/batches", Some("0"), "").await.headers()["roundhouse-ticket"].clone();
    assert_eq!(send("post", "/v1/batches", old.to_str().ok(), "").await.status(), 200);
    for (method, path, body) in [
        ("put", "/v1/graphs/gone", definition),
        ("post", "/v1/graphs/gone/updates", "insert,1,1"),
        ("post", "/v1/batches", ""),
        ("delete", "/v1/graphs/gone", ""),
        ("put", "/v1/graphs/city", definition),
        ("post", "/v1/graphs/city/updates?source=feed&source_version=0&source_position=1", "insert,1,1"),
    ] {
        assert!(send(method, path, None, body).await.status().is_success(), "{path}");
    }
    let api: Value =
        serde_json::from_slice(&send("get", "/openapi.json", None, "").await.bytes().await.unwrap()).unwrap();
    for (path, methods) in api["paths"].as_object().unwrap() {
        let changing = methods.as_object().unwrap().iter().filter(|(method, _)| *method != "get");
        for (method, described) in changing.filter(|_| !path.ends_with("what-if")) {
            let (graph, query, body) = match (&**method, path.rsplit('/').next().unwrap()) {
                ("put", "{graph}") => ("gone", "", definition),
                (_, "undrop" | "purge") => ("gone", "", ""),
                (_, "updates") => ("city", "", "insert,2,2"),
                (_, "claims") => ("city", "", r#"{"left": 1, "right": 1, "owner": 7}"#),
                (_, "import") => ("city", "", "1,1,7"),
                ("put", "quota") => ("city", "?max_bytes=100000000", ""),
                (_, "skip") => ("city", "?past=1000", ""),
                _ => ("city", "", ""),
            };
            let target = path.replace("{graph}", graph).replace("{source}", "feed") + query;
            for ticket in ["0", old.to_str().unwrap()] {
                let answer = send(method, &target, Some(ticket), body).await;
                assert_eq!(answer.status(), 412, "{method} {target}: {:?}", answer.text().await);
            }
            assert!(described["responses"]["412"].is_object(), "{method} {path}");
        }
    }
}

#[tokio::test]
async fn a_token_is_revoked_beside_an_unusable_file_and_its_waiting_read_is_not_answered() {
    let site = Site::with_keys(52);
    let (http, old, keys) = (site.plain_client().await, site.token("read"), site.dir.path().join("keys"));
    let get = |path: &str| http.get(format!("https://{}{path}", site.gateway())).bearer_auth(&old).send();
    let (admin, writer) = (site.client(Some(site.token("admin"))), site.client(Some(site.token("write"))));
    let waiting = tokio::spawn(get("/v1/graphs/compat/matching?min_batch=1&wait_ms=30000"));
    assert_eq!(get("/v1/graphs").await.unwrap().status(), 200);
    fs::create_dir(keys.join("limited.tokens")).unwrap();
    fs::remove_file(keys.join("write.token")).unwrap();
    fs::write(keys.join("read.token"), "the-readers-new-token\n").unwrap();
    let revoked = async {
        while get("/v1/graphs").await.unwrap().status() != 401 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), revoked).await.unwrap();
    assert_eq!(status(writer.matching(At::Latest).await), 401);
    admin.close_batch().await.unwrap();
    assert_eq!(waiting.await.unwrap().unwrap().status(), 401);
    let said = String::from_utf8(site.run("status").stdout).unwrap();
    assert!(said.contains("limited.tokens") && said.contains("write.token"), "{said}");
}

#[test]
fn a_command_that_is_given_a_token_shows_it_to_a_cluster_with_keys_only_over_tls() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let node = json!({"id": 0, "address": "127.0.0.1:1", "http": listener.local_addr().unwrap().to_string()});
    let site = Site::new("127.0.0.1".into(), &json!({"keys": "keys", "nodes": [node]}));
    site.run("keys");
    let graphs = || {
        let mut command = site.command("graphs");
        command.env("ROUNDHOUSE_TOKEN", site.token("admin")).env_remove("ROUNDHOUSE_CA_FILE");
        command
    };
    let mut command = graphs().stderr(Stdio::null()).spawn().unwrap();
    let mut first = [0];
    std::io::Read::read_exact(&mut listener.accept().unwrap().0, &mut first).unwrap();
    command.kill().and_then(|()| command.wait()).unwrap();
    assert_eq!(first, [22], "it is no handshake");
    fs::remove_file(site.dir.path().join("keys/ca.pem")).unwrap();
    assert!(complaint(graphs().output().unwrap()).contains("ca.pem is missing"));
}
