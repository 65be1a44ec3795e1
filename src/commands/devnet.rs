use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_devnet::{Devnet, MemberId, MemberPlan, Plan, Spec};
use headwater_files::{Readers, write_key, write_new};
use headwater_format::limits::{MAX_MEMBERS, MIN_MEMBERS};
use headwater_format::{Address, Asset, Entry, HeadAddress, SecretKey, Sum, Unit};
use headwater_node::GROUP_SIZE;
use serde_json::{Value, json};

use crate::output::Output;

const DEPOSIT: u64 = 1_000_000;
/// Left on the main ledger, for trying out deposits.
const SPARE_FUNDS: u64 = 1_000_000_000;
const SETUP_BLOCK_MS: u64 = 200;
/// Any more members are only in the JSON.
const MEMBERS_SHOWN: usize = 16;

/// Run a main ledger and funded heads on this machine, until Ctrl-C.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1000))]
    heads: u16,
    /// In each head.
    #[arg(long, default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u8).range(MIN_MEMBERS as i64..=MAX_MEMBERS as i64))]
    members: u8,
    /// Make every member a group of three nodes.
    #[arg(long)]
    groups: bool,
    /// Another asset for every head, such as EUR:2, which each member gets too. It can be repeated.
    #[arg(long, value_name = "CODE:DECIMALS", value_parser = code_and_decimals)]
    asset: Vec<(String, u8)>,
    /// The main ledger's time between blocks.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(50..=3_600_000))]
    block_ms: u64,
    /// A new or empty folder for keys, data and logs, which is kept [default: a temporary one]
    #[arg(long)]
    folder: Option<PathBuf>,
}

fn code_and_decimals(text: &str) -> Result<(String, u8), &'static str> {
    let parsed =
        text.split_once(':').and_then(|it| Some((it.0.to_uppercase(), it.1.parse().ok()?)));
    parsed.ok_or("give a code and its number of decimals, such as EUR:2 or BOND:0")
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let temporary = tempfile::Builder::new().prefix("headwater-devnet-").tempdir()?;
    let folder = args.folder.as_deref().unwrap_or(temporary.path());
    let is_empty = folder.read_dir().map_or(true, |mut files| files.next().is_none());
    ensure!(is_empty, "{} is not empty: choose another --folder", folder.display());
    super::block_on(async {
        let stop = super::stop_signal()?;
        tokio::select! { result = host(&args, folder, out) => result, () = stop => Ok(()) }
    })
}

async fn host(args: &Args, folder: &Path, out: Output) -> Result<()> {
    let mut spec = Spec::new(vec![args.members.into(); args.heads.into()]);
    spec.member_funds = vec![SPARE_FUNDS];
    let unit = |((code, decimals), number)| Unit { asset: Asset(number), code, decimals };
    spec.assets = args.asset.iter().cloned().zip(1..).map(unit).collect();
    // Thousands of members cannot keep up with fast blocks.
    let members = spec.heads.iter().sum::<usize>();
    if args.groups {
        let id = |at| MemberId { head: at / spec.heads[0], member: at % spec.heads[0] };
        spec.groups = (0..members).map(id).collect();
    }
    let processes = members + spec.groups.len() * (GROUP_SIZE - 1);
    spec.ledger.block_ms = args.block_ms.min(SETUP_BLOCK_MS.max(processes as u64));
    out.progress(format_args!("starting the ledger and {processes} nodes"));
    let devnet = Devnet::start(&std::env::current_exe()?, folder, Plan::new(spec)?).await?;
    out.progress("depositing");
    let deposits: Vec<_> = devnet.plan().members().map(|member| (member.id, DEPOSIT)).collect();
    let assets: Vec<_> = devnet.plan().manifests[0].units().iter().map(|it| it.asset).collect();
    devnet.deposit_in(&assets, &deposits).await?;
    for &asset in &assets[1..] {
        let spare = |&(id, _)| Entry { amount: SPARE_FUNDS, address: devnet.address(id), asset };
        devnet.ledger_admin()?.faucet(&deposits.iter().map(spare).collect::<Vec<_>>()).await?;
    }
    devnet.change_pace(args.block_ms).await?;
    let desks = devnet.plan().members().map(|member| set_up_wallet(&devnet, member));
    let desks = desks.collect::<Result<Vec<_>>>()?;
    out.result(&describe(&devnet, &desks), instructions(&devnet, desks[0])?);

    // People may kill members on purpose, so only the ledger's end is an error.
    let ledger = devnet.ledger().context("the ledger runs elsewhere")?;
    while ledger.pid().is_some() {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    anyhow::bail!("the ledger ended. {}", ledger.log_tail())
}

/// Writes a wallet's files, and gives its account. The funds key owns it, and so can replace its key.
fn set_up_wallet(devnet: &Devnet, member: &MemberPlan) -> Result<HeadAddress> {
    let (plan, folder, key) = (devnet.plan(), devnet.folder(member.id), SecretKey::generate());
    let (owner, ledger) = (member.funds_key.public(), plan.ledger_url());
    let urls = plan.machines(member.id).map(MemberPlan::api_url).collect::<Vec<_>>().join(",");
    let config = format!(
        "journal = \"wallet-journal\"\nmanifest = \"manifest.json\"\nledger = \"{ledger}\"\n\n\
         [api]\ntokens = [{{ file = \"token\", scope = \"pay\" }}]\n\n\
         [[members]]\nurl = \"{urls}\"\ntoken_file = \"token\"\nown = true\n\n\
         [accounts.desk]\nkey = \"desk.key\"\nowner = \"{owner}\"\n"
    );
    write_key(&folder.join("desk.key"), &key)?;
    write_new(&folder.join("wallet.toml"), config, Readers::OwnerOnly)?;
    Ok(Address::new(owner, Some(key.public())).named(plan.manifests[member.id.head].head_id()))
}

fn describe(devnet: &Devnet, desks: &[HeadAddress]) -> Value {
    let plan = devnet.plan();
    let members = plan.members().zip(desks).map(|(member, desk)| {
        let folder = devnet.folder(member.id);
        let file = |name: &str| folder.join(name).display().to_string();
        let node = |node: &MemberPlan| {
            let config = devnet.machine_folder(node.machine_id()).join("node.toml");
            let pid = devnet.machine(node.machine_id()).pid();
            json!({ "pid": pid, "url": node.api_url(), "config_file": config.display().to_string() })
        };
        json!({
            "nodes": plan.machines(member.id).map(node).collect::<Vec<_>>(),
            "head": plan.manifests[member.id.head].head_id(),
            "member": member.id.member,
            "pid": devnet.member(member.id).pid(),
            "url": member.api_url(),
            "status_page": member.status_page(),
            "token_file": file("token"),
            "key_file": file("funds.key"),
            "manifest_file": file("manifest.json"),
            "config_file": file("node.toml"),
            "address": Address::owner_only(member.funds_key.public()),
            "head_address": devnet.head_address(member.id),
            "wallet_config_file": file("wallet.toml"),
            "desk_key_file": file("desk.key"),
            "desk_address": desk,
            "balance": DEPOSIT.to_string(),
        })
    });
    json!({
        "folder": devnet.root().display().to_string(),
        "ledger_url": plan.ledger_url(),
        "ledger_pid": devnet.ledger().and_then(|ledger| ledger.pid()),
        "ledger_admin_token_file": devnet.root().join("ledger/admin.token").display().to_string(),
        "assets": plan.spec.assets,
        "members": members.collect::<Vec<_>>(),
    })
}

fn instructions(devnet: &Devnet, desk: HeadAddress) -> Result<String> {
    let plan = devnet.plan();
    let urls = |id| plan.machines(id).map(MemberPlan::api_url).collect::<Vec<_>>().join(",");
    let [deposit, spare] = [DEPOSIT, SPARE_FUNDS].map(|amount| {
        Sum::list(amount, &plan.spec.assets.iter().map(|it| it.sum(amount)).collect::<Vec<_>>())
    });
    let mut text = format!(
        "The devnet is ready. Each member has {deposit} in its head, and {spare} on the \
         main ledger.\n\n"
    );
    for member in plan.members().take(MEMBERS_SHOWN) {
        let address = devnet.head_address(member.id);
        writeln!(text, "{}  {}  {address}", member.id, urls(member.id))?;
    }
    if plan.members().count() > MEMBERS_SHOWN {
        writeln!(text, "... (--json lists all)")?;
    }
    let (first, second) = (&plan.head(0)[0], &plan.head(0)[1]);
    let file = |name| shell_quoted(&devnet.folder(first.id).join(name));
    write!(
        text,
        "\nStatus page: {page}\nKeys and logs: {root}\n\n\
         To act as {id}, run this in another terminal:\n\n  \
         export HEADWATER_URL={url}\n  \
         export HEADWATER_LEDGER_URL={ledger}\n  \
         export HEADWATER_MANIFEST={manifest}\n  \
         export HEADWATER_TOKEN_FILE={token}\n  \
         export HEADWATER_KEY_FILE={key}\n  \
         headwater pay {payee} 250\n  \
         headwater balance\n\n\
         To run its wallet service, whose account has a key of its own and the funds key as owner:\n\n  \
         headwater pay {desk} 10000\n  \
         headwater wallet init --first --config {wallet}\n  \
         headwater wallet serve --config {wallet}\n\n\
         Ctrl-C stops everything.",
        wallet = file("wallet.toml"),
        page = first.status_page(),
        root = devnet.root().display(),
        id = first.id,
        url = urls(first.id),
        ledger = plan.ledger_url(),
        manifest = file("manifest.json"),
        token = file("token"),
        key = file("funds.key"),
        payee = devnet.head_address(second.id),
    )?;
    Ok(text)
}

fn shell_quoted(path: &Path) -> String {
    format!("'{}'", path.to_string_lossy().replace('\'', r"'\''"))
}
