//! Figures that fade with no timer: those of the period under way, and of the one before.

#[derive(Clone, Copy, Default)]
pub(super) struct Periods<T, const LENGTH_US: u64> {
    /// Each with its period's number, at that number's parity.
    slots: [(u64, T); 2],
}

impl<T: Default, const LENGTH_US: u64> Periods<T, LENGTH_US> {
    pub fn current(&mut self, now_us: u64) -> &mut T {
        let period = now_us / LENGTH_US;
        let slot = &mut self.slots[(period % 2) as usize];
        if slot.0 != period {
            *slot = (period, T::default());
        }
        &mut slot.1
    }

    pub fn recent(&self, now_us: u64) -> impl Iterator<Item = &T> + Clone {
        self.slots.iter().filter(move |it| it.0 + 1 >= now_us / LENGTH_US).map(|it| &it.1)
    }
}
