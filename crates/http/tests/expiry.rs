//! A chain is only as good as the first certificate to end, of those that a client needs.

use headwater_files::{Readers, write_new};
use headwater_http::{
    Dependency, Expiry, Scope, Server, ServerConfig, TlsFiles, Token, TokenConfig,
};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd};

const OWN_END: i32 = 2200;

struct Authority {
    name: &'static str,
    key: KeyPair,
}

impl Authority {
    fn new(name: &'static str) -> Self {
        Self { name, key: KeyPair::generate().unwrap() }
    }

    fn params(&self, until_year: i32) -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, self.name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.not_after = date_time_ymd(until_year, 1, 1);
        params
    }

    fn issuer(&self) -> Issuer<'_, &KeyPair> {
        Issuer::new(self.params(OWN_END), &self.key)
    }

    fn issued_by(&self, other: &Self, until_year: i32) -> String {
        self.params(until_year).signed_by(&self.key, &other.issuer()).unwrap().pem()
    }
}

fn end_in(year: i32) -> Expiry {
    Expiry(date_time_ymd(year, 1, 1).unix_timestamp())
}

/// Serves a certificate from `issuer`, and then `rest`. Returns the end that the server sees in its
/// own file, and the end that a client of `root` sees.
async fn ends(issuer: &Authority, rest: &[String], root: &Authority) -> [Expiry; 2] {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: String| {
        write_new(&folder.path().join(name), text, Readers::OwnerOnly).unwrap();
        folder.path().join(name)
    };
    let ca_file = Some(write("ca.pem", root.issued_by(root, 2300)));
    let mut own = CertificateParams::new(["127.0.0.1".into()]).unwrap();
    own.not_after = date_time_ymd(OWN_END, 1, 1);
    let key = KeyPair::generate().unwrap();
    let chain = own.signed_by(&key, &issuer.issuer()).unwrap().pem() + &rest.concat();
    let certificate = write("chain.pem", chain);
    let tls = Some(TlsFiles { certificate, key: write("own.key", key.serialize_pem()) });
    let token = folder.path().join("token");
    Token::create(&token).unwrap();
    let config = ServerConfig::new(vec![TokenConfig::new(token, Scope::Read)]);
    let config = ServerConfig { listen: "127.0.0.1:0".parse().unwrap(), tls, ..config };

    let server = Server::bind(&config).await.unwrap();
    let (url, mut expiries) = (server.url(), server.expiries());
    let itself = Dependency { url: (&url).into(), ca_file };
    server.watch_certificates(move || vec![itself.clone()]).unwrap();
    tokio::spawn(server.serve(axum::Router::new(), std::future::pending()));
    let all = expiries.wait_for(|all| all.contains_key(&url)).await.unwrap().clone();
    [all["api"], all[&url]]
}

#[tokio::test]
async fn an_intermediate_that_ends_first_is_reported_in_a_file_and_at_a_server() {
    let [root, upper, middle] = ["root", "upper", "middle"].map(Authority::new);
    let two_issues = [middle.issued_by(&root, 2100), middle.issued_by(&root, 2001)];
    assert_eq!(ends(&middle, &two_issues, &root).await, [end_in(2100); 2]);
    assert_eq!(ends(&middle, &two_issues[1..], &root).await, [end_in(2001); 2]);
    let two_levels = [middle.issued_by(&upper, 2150), upper.issued_by(&root, 2100)];
    assert_eq!(ends(&middle, &two_levels, &root).await, [end_in(2100); 2]);
}

#[tokio::test]
async fn an_expired_certificate_that_no_client_needs_does_not_count() {
    let [old_root, root, middle] = ["old root", "root", "middle"].map(Authority::new);
    let (crossed, stray) = (root.issued_by(&old_root, 2001), old_root.issued_by(&old_root, 2001));
    for unused in [crossed, stray, root.issued_by(&root, 2001)] {
        let rest = [middle.issued_by(&root, 2100), unused];
        assert_eq!(ends(&middle, &rest, &root).await, [end_in(2100); 2]);
    }
    assert_eq!(ends(&root, &[root.issued_by(&root, 2001)], &root).await, [end_in(OWN_END); 2]);
}

#[tokio::test]
async fn a_client_that_needs_an_expired_cross_certificate_sees_its_end() {
    let [old_root, root, middle] = ["old root", "root", "middle"].map(Authority::new);
    let rest = [middle.issued_by(&root, 2100), root.issued_by(&old_root, 2001)];
    assert_eq!(ends(&middle, &rest, &old_root).await[1], end_in(2001));
}
