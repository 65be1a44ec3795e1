//! Asking the processor for memory some time before it is needed.

const LINE_BYTES: usize = 64;

pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, none) = (std::ptr::from_ref(value).addr(), &[0u8; 0]);
    for line in (start / LINE_BYTES * LINE_BYTES..start + size_of_val(value)).step_by(LINE_BYTES) {
        prefetch_index::prefetch_index(none, line.wrapping_sub(none.as_ptr().addr()));
    }
}
