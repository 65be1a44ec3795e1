//! No packed frame causes a panic or outgrows its limit, and what was packed comes out the same.
#![no_main]

// Taken by its path, so that the fuzzer need not build the whole node.
#[path = "../../crates/node/src/link/packing.rs"]
mod packing;
mod frame {
    pub const LENGTH_BYTES: usize = size_of::<u32>();
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    assert!(packing::unpack(bytes, 1000).map_or(0, |it| it.len()) <= 1000);

    // A light frame is not packed. The counter keeps this one from packing too well.
    let body = (0..4000_u32).zip(bytes.chunks(9).cycle());
    let body = body.flat_map(|(at, it)| [&at.wrapping_mul(0x9e37_79b9).to_le_bytes(), it].concat());
    let body = Vec::from_iter(body);
    let frame = packing::pack(headwater_format::encode(&body).into());
    let (length, rest) = frame.split_first_chunk().unwrap();
    match u32::from_le_bytes(*length) & packing::PACKED {
        0 => assert_eq!(rest, body),
        _ => assert_eq!(packing::unpack(rest, body.len()).unwrap(), body),
    }
});
