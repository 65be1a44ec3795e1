mod consents;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_client::Client;
use headwater_client::api::{Condition, NodeStatus, StayOrder, StayRequest, name_of};
use headwater_files::{fingerprint, read_key, read_manifest};
use headwater_format::{Manifest, Stayers};
use serde_json::json;

use super::client::NodeArgs;
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Close the head, have the main ledger pay out those who are gone, and go on with the rest.
///
/// Over half of the members must stay, and each must give the same list before the contest window
/// ends. Otherwise the head ends, and all are paid. It needs an admin token.
#[derive(clap::Args)]
pub struct Args {
    /// The members to pay out, by their numbers or their names in `headwater status`.
    #[arg(long, value_name = "MEMBER", value_delimiter = ',',
          required_unless_present_any = ["with_all", "sign_ahead"])]
    without: Vec<String>,
    /// Go on with every member, which undoes a close.
    #[arg(long, conflicts_with = "without")]
    with_all: bool,
    /// This firm's funds key.
    #[arg(
        long,
        env = "HEADWATER_KEY_FILE",
        value_name = "FILE",
        required_unless_present = "consents"
    )]
    key: Option<PathBuf>,
    /// In place of the funds key: what --sign-ahead wrote.
    #[arg(long, value_name = "FILE", conflicts_with = "sign_ahead")]
    consents: Option<PathBuf>,
    /// Order nothing, and use no network: write the funds key's consent to this file. With no list, it
    /// consents to staying with all, and without any one member.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["wait", "least_snapshot", "despite_saving"])]
    sign_ahead: Option<PathBuf>,
    /// For --sign-ahead: the manifest in force, as `headwater amend fetch` writes it.
    #[arg(long, value_name = "FILE", env = "HEADWATER_MANIFEST", default_value = "manifest.json")]
    manifest: PathBuf,
    /// Close only on this snapshot or a later one. A node that has not heard every peer since it started needs it.
    #[arg(long, value_name = "NUMBER")]
    least_snapshot: Option<u64>,
    /// Close the head although it does not wait for these members, or has only just gone on.
    #[arg(long)]
    despite_saving: bool,
    /// Do not ask for confirmation.
    #[arg(long)]
    yes: bool,
    /// Wait until the head saves again.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    node: NodeArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    match &args.sign_ahead {
        Some(file) => args.sign_ahead(file, out),
        None => super::block_on(args.order(out)),
    }
}

impl Args {
    fn sign_ahead(&self, file: &Path, out: Output) -> Result<()> {
        let manifest = read_manifest(&self.manifest)?;
        let key = read_key(self.key.as_deref().context("--sign-ahead needs --key")?)?;
        let own = manifest.member_funded_by(&key.public());
        let own = own.context("that is no member's funds key in this manifest")?;
        let lists = match self.without.is_empty() && !self.with_all {
            true => consents::usual_lists(&manifest, own),
            false => vec![stayers(&manifest, own, &self.gone(&manifest, &[])?)?],
        };
        consents::write(file, &manifest, &lists, &key)?;
        let (name, basis) = (file.display().to_string(), manifest.hash().fingerprint());
        out.result(
            &json!({ "file": name, "manifest": manifest.hash(), "lists": lists }),
            format_args!(
                "wrote {name}, for manifest {basis}. Keep it apart from the head key, and sign again \
                 after each amendment or stay"
            ),
        );
        Ok(())
    }

    async fn order(&self, out: Output) -> Result<()> {
        // The status may wait at a frozen node, while the operator gives a later order elsewhere.
        let mut client = self.node.client()?.ordering_now();
        let node = client.status().await?;
        node.history.possible_loss().inspect(|advice| out.progress(advice));
        // The funds key's consent is worth nothing under a manifest that is not the head's.
        let manifest = client.newest_manifest().await?.on_its_word().through(node.member.edition);
        let (order, gone) = self.prepare(&manifest, &node).context("nothing was done")?;
        let stakes = stakes(&manifest, &node, &gone);
        if self.yes {
            out.progress(&stakes);
        } else {
            ensure!(out.is_confirmed(&stakes, "stay")?, "not confirmed: the head is left as it is");
            client = client.ordering_now();
        }
        let accepted =
            client.stay(&StayRequest { order, least_snapshot: self.least_snapshot }).await?;
        if !self.wait {
            out.result(&accepted, &accepted.message);
            return Ok(());
        }
        out.progress(&accepted.message);
        let now = await_next_life(&client, &manifest).await?.member;
        let next = client.newest_manifest().await?.on_its_word().through(now.edition);
        require_list((&manifest, &next), &node, &gone)?;
        out.result(
            &json!({ "snapshot": now.saved, "members": now.members, "member": now.member }),
            format_args!(
                "the head saves again, from snapshot {}: this is member {} of {}",
                now.saved, now.member, now.members
            ),
        );
        Ok(())
    }

    fn prepare(&self, manifest: &Manifest, node: &NodeStatus) -> Result<(StayOrder, Vec<usize>)> {
        let gone = self.gone(manifest, &node.names)?;
        let stayers = stayers(manifest, node.member.member, &gone)?;
        if !self.despite_saving {
            require_need(manifest, node, &gone)?;
        }
        let order = match (&self.consents, &self.key) {
            (Some(file), _) => consents::find(file, manifest, &stayers)?,
            (None, key) => {
                StayOrder::new(manifest, stayers, &read_key(key.as_deref().context("give --key")?)?)
            }
        };
        Ok((order, gone))
    }

    fn gone(&self, manifest: &Manifest, names: &[Option<String>]) -> Result<Vec<usize>> {
        let members = 0..manifest.members.len();
        let place = |text: &String| {
            let is_meant = |it: &usize| it.to_string() == *text || name_of(names, *it) == *text;
            match Vec::from_iter(members.clone().filter(is_meant))[..] {
                [place] => Ok(place),
                [] => bail!("no member is {text:?}: their numbers are 0 to {}", members.end - 1),
                _ => bail!("{text:?} could mean several members"),
            }
        };
        let mut places = self.without.iter().map(place).collect::<Result<Vec<_>>>()?;
        places.sort_unstable();
        places.dedup();
        Ok(places)
    }
}

fn stayers(manifest: &Manifest, own: usize, gone: &[usize]) -> Result<Stayers> {
    ensure!(!gone.contains(&own), "member {own} is this firm: to leave, run `headwater close`");
    let stayers = Stayers::without(manifest, gone);
    stayers.check(manifest)?;
    Ok(stayers)
}

/// Members get new numbers in a stay, so a command that is run again would name another firm.
fn require_need(manifest: &Manifest, node: &NodeStatus, gone: &[usize]) -> Result<()> {
    const OVERRIDE: &str = "To close it even so, give --despite-saving";
    let status = &node.member;
    if status.condition == Condition::Closing || status.has_paid() {
        return Ok(());
    }
    ensure!(
        manifest.beginning().is_none_or(|it| status.certified > Some(it.first_signed())),
        "the head has just gone on after a stay, and its members have new numbers. {OVERRIDE}"
    );
    ensure!(!gone.is_empty(), "the head is open, so there is no close to undo. {OVERRIDE}");
    let is_awaited =
        |it: &&usize| status.unreachable.contains(it) || status.waiting_for.contains(it);
    match gone.iter().find(|it| !is_awaited(it)) {
        Some(&it) => bail!("the head is not waiting for {}. {OVERRIDE}", node.name_of(it)),
        None => Ok(()),
    }
}

fn stakes(manifest: &Manifest, node: &NodeStatus, gone: &[usize]) -> String {
    let (head, count) = (fingerprint(manifest.head_id()), manifest.members.len() - gone.len());
    let paid = |&it: &usize| {
        format!(
            "It pays out {}, whose funds key is {}.",
            node.name_of(it),
            manifest.members[it].keys.funds
        )
    };
    let others = (node.member.fanout_pages > 0).then(|| {
        "It also pays out every account that no stayer's funds key owns, and this head has some.".into()
    });
    let first = format!("This closes head {head}, and has it go on with {count} members.");
    let last = "Unless all of them order the same before the window ends, the head ends".into();
    Vec::from_iter([first].into_iter().chain(gone.iter().map(paid)).chain(others).chain([last]))
        .join("\n")
}

/// A signature cannot be taken back, so a list that the operator has since corrected may still win.
fn require_list(
    (ended, next): (&Manifest, &Manifest),
    node: &NodeStatus,
    gone: &[usize],
) -> Result<()> {
    let is_gone = |&it: &usize| next.member_funded_by(&ended.members[it].keys.funds).is_none();
    let paid = Vec::from_iter((0..ended.members.len()).filter(is_gone));
    let names = match paid.is_empty() {
        true => "no member".into(),
        false => Vec::from_iter(paid.iter().map(|&it| node.name_of(it))).join(", "),
    };
    ensure!(
        paid == gone,
        "the head saves again, but with another list, which this node had signed before: \
         that stay has paid out {names}"
    );
    Ok(())
}

async fn await_next_life(client: &Client, ended: &Manifest) -> Result<NodeStatus> {
    loop {
        match client.status().await {
            Ok(node) if node.member.condition == Condition::Settled => {
                bail!("the stay has failed: the head has settled, and the main ledger has paid all")
            }
            Ok(node) if node.member.condition == Condition::PaidOut => {
                bail!("the others have gone on without this firm, which the main ledger has paid")
            }
            Ok(node) if node.member.edition > ended.edition() && node.situation().is_ready() => {
                return Ok(node);
            }
            Err(error) if !error.is_transient() => return Err(error.into()),
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}
