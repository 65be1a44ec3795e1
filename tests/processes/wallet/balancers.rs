//! A wallet that reaches its group through a TCP balancer.

use anyhow::Result;
use headwater_client::api::NodeRole;
use headwater_devnet::wait_for;
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::firm::{FUNDS, Firm};
use crate::support::*;

/// Passes each new connection to the present target. With none, it also breaks those that are open.
async fn forward(to: &str) -> Result<(String, watch::Sender<Option<String>>)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (address, (sender, target)) = (listener.local_addr()?, watch::channel(Some(to.to_owned())));
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (Some(to), mut target) = (target.borrow().clone(), target.clone()) else {
                continue;
            };
            tokio::spawn(async move {
                let Ok(mut far) = TcpStream::connect(to).await else { return };
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                    _ = target.wait_for(Option::is_none) => {}
                }
            });
        }
    });
    Ok((address.to_string(), sender))
}

#[tokio::test]
async fn it_leaves_a_cut_off_node_at_which_its_connections_stay() -> Result<()> {
    let mut of = spec(2);
    of.groups.insert(member(0));
    let mut firm = Firm::prepare_in(of, FUNDS).await;
    let (net, machine) = (&firm.net, |number| member(0).machine(number));
    // Every link between node a and its mates.
    let mut links = Vec::new();
    for (number, mates) in [(0, &["b", "c"][..]), (1, &["a"]), (2, &["a"])] {
        let path = net.machine_folder(machine(number)).join("node.toml");
        let mut settings: toml::Value = toml::from_str(&std::fs::read_to_string(&path)?)?;
        for mate in mates {
            let listed = &mut settings["group"]["nodes"][*mate];
            let (address, link) = forward(listed.as_str().unwrap()).await?;
            *listed = address.into();
            links.push(link);
        }
        std::fs::write(path, toml::to_string(&settings)?)?;
        net.machine(machine(number)).kill();
        net.machine(machine(number)).start()?;
    }
    net.wait_until_all_saving().await?;
    let apis = net.plan().machines(member(0)).map(|it| it.api_url().replace("http://", ""));
    let (apis, a) = (Vec::from_iter(apis), net.machine_client(machine(0))?);
    let (front, balancer) = forward(&apis[0]).await?;
    let mut only = firm.config["members"][0].clone();
    only["url"] = json!(format!("http://{front}"));
    firm.config["members"] = json!([only]);
    let firm = firm.started().await;
    assert_eq!(firm.pay("before", 1).await["status"], "saved");

    let is = async |wanted: fn(bool, NodeRole) -> bool| {
        let group = a.status().await?.member.group;
        anyhow::ensure!(group.is_some_and(|it| wanted(it.has_slack, it.role)));
        Ok(())
    };
    wait_for(None, || is(|has_slack, _| has_slack)).await?;
    links.iter().for_each(|link| _ = link.send_replace(None));
    wait_for(None, || is(|_, role| role == NodeRole::Joining)).await?;
    balancer.send_replace(Some(apis[1].clone()));
    assert_eq!(firm.pay("after", 1).await["status"], "saved");
    Ok(())
}
