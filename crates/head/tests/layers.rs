//! The table of modules in `docs/internals/architecture.md` is true.

use std::fs::{read_dir, read_to_string};
use std::path::Path;

/// Each module with its row.
fn table() -> Vec<(String, usize)> {
    let page = read_to_string("../../docs/internals/architecture.md").unwrap();
    let rows = page.lines().skip_while(|line| !line.starts_with("| Module |")).skip(2);
    let cells = rows.map_while(|line| line.split('|').nth(1)).enumerate();
    let name = |it: &str| it.trim_matches([' ', '`', '/']).trim_end_matches(".rs").to_owned();
    cells.flat_map(|(row, cell)| cell.split(',').map(move |it| (name(it), row))).collect()
}

/// That of a file, or of all in a folder, without their tests.
fn source(path: &Path) -> String {
    match read_dir(path) {
        Ok(entries) => entries.map(|entry| source(&entry.unwrap().path())).collect(),
        Err(_) if path.ends_with("tests.rs") => String::new(),
        Err(_) => read_to_string(path).unwrap_or_default(),
    }
}

#[test]
fn no_module_uses_one_in_a_lower_row() {
    let table = table();
    assert!(!table.is_empty());
    for (user, row) in &table {
        let path = Path::new("src").join(user);
        let code = source(&path) + &source(&path.with_extension("rs"));
        assert!(!code.is_empty(), "there is no module {user}");
        for (used, _) in table.iter().filter(|(_, lower)| lower > row) {
            assert!(!code.contains(&format!("crate::{used}")), "{user} uses {used}");
        }
    }
}
