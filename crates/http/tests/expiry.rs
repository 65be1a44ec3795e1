//! A chain is only as good as the first of its certificates to end.

use headwater_http::{
    Dependency, Expiry, Scope, Server, ServerConfig, TlsFiles, Token, TokenConfig,
};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd};

fn authority(name: &str, until_year: i32) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    (params.is_ca, params.not_after) =
        (IsCa::Ca(BasicConstraints::Unconstrained), date_time_ymd(until_year, 1, 1));
    params
}

#[tokio::test]
async fn an_intermediate_that_ends_first_is_reported_in_a_file_and_at_a_server() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: String| {
        std::fs::write(folder.path().join(name), text).unwrap();
        folder.path().join(name)
    };
    let [root_key, middle_key, key] = [(); 3].map(|()| KeyPair::generate().unwrap());
    let (root, middle) = (authority("root", 2300), authority("middle", 2100));
    let ca_file = Some(write("ca.pem", root.self_signed(&root_key).unwrap().pem()));
    let root = Issuer::new(root, root_key);
    let earlier_issue = authority("middle", 2001).signed_by(&middle_key, &root).unwrap().pem();
    let middle_pem = middle.signed_by(&middle_key, &root).unwrap().pem() + &earlier_issue;
    let own = CertificateParams::new(["127.0.0.1".into()]).unwrap();
    let own_pem = own.signed_by(&key, &Issuer::new(middle, middle_key)).unwrap().pem();
    let certificate = write("chain.pem", own_pem + &middle_pem);
    let tls = Some(TlsFiles { certificate, key: write("own.key", key.serialize_pem()) });
    let token = folder.path().join("token");
    Token::create(&token).unwrap();
    let config = ServerConfig::new(vec![TokenConfig::new(token, Scope::Read)]);
    let config = ServerConfig { listen: "127.0.0.1:0".parse().unwrap(), tls, ..config };

    let server = Server::bind(&config).await.unwrap();
    let (url, mut expiries) = (server.url(), server.expiries());
    server.watch_certificates([Dependency { url: url.clone(), ca_file }]);
    tokio::spawn(server.serve(axum::Router::new(), std::future::pending()));
    let all = expiries.wait_for(|all| all.contains_key(&url)).await.unwrap().clone();
    let middle_ends = Expiry(date_time_ymd(2100, 1, 1).unix_timestamp());
    assert_eq!([all["api"], all[&url]], [middle_ends; 2]);
}
