//! Which stays the members' operators have ordered. That is only shown, so that they can agree in
//! time: no node acts on a peer's list.

use std::collections::BTreeMap;

use headwater_api::StayList;
use headwater_format::limits::MAX_MEMBERS;
use headwater_format::{Hash, Manifest, Stayers};

use crate::config::LinkId;
use crate::links::Links;
use crate::message::{Message, Offence};
use crate::outbox::Outbox;
use crate::request::StayOrder;

type List = (Hash, Stayers);

#[derive(Default)]
pub(crate) struct StayLists {
    own: Option<List>,
    /// The links that have carried a list of this member's, each with whether it was the present one.
    told: BTreeMap<LinkId, bool>,
    /// By place. Each counts while its link lasts.
    heard: BTreeMap<usize, (LinkId, List)>,
}

impl StayLists {
    pub fn on_list(
        &mut self,
        peer: usize,
        link: LinkId,
        list: Option<List>,
    ) -> Result<(), Offence> {
        match list {
            Some(list) if list.1.0.len() > MAX_MEMBERS => return Err("its stayers are too many"),
            Some(list) => self.heard.insert(peer, (link, list)),
            None => self.heard.remove(&peer),
        };
        Ok(())
    }

    pub fn tell(&mut self, order: Option<&StayOrder>, links: &Links, out: &mut Outbox) {
        let own = order.map(|it| (it.manifest, it.stayers.clone()));
        if std::mem::replace(&mut self.own, own) != self.own {
            self.told.values_mut().for_each(|is_present| *is_present = false);
        }
        self.told.retain(|link, _| links.greeted().any(|it| it.1 == *link));
        for (peer, link) in links.greeted() {
            if self.told.get(&link).map_or(self.own.is_some(), |is_present| !is_present) {
                links.send(peer, Message::Stayers(self.own.clone()), out);
                self.told.insert(link, true);
            }
        }
    }

    /// Those that could become a stay under `manifest`, this member's first.
    pub fn all(
        &self,
        (order, me): (Option<&StayOrder>, usize),
        manifest: &Manifest,
        links: &Links,
    ) -> Vec<StayList> {
        let heard = self.heard.iter().filter(|(peer, it)| links.link_to(**peer) == Some(it.0));
        let heard = heard.map(|(peer, (_, (basis, stayers)))| (*peer, *basis, stayers));
        let mut lists = Vec::<StayList>::new();
        for (by, basis, stayers) in
            order.map(|it| (me, it.manifest, &it.stayers)).into_iter().chain(heard)
        {
            if basis != manifest.hash() || !stayers.has(by) || stayers.check(manifest).is_err() {
                continue;
            }
            let stayers = Vec::from_iter(stayers.places());
            match lists.iter_mut().find(|it| it.stayers == stayers) {
                Some(list) => list.ordered_by.push(by),
                None => lists.push(StayList { stayers, ordered_by: vec![by] }),
            }
        }
        lists.iter_mut().for_each(|it| it.ordered_by.sort_unstable());
        lists
    }
}
