//! Each crate's modules can be read from the bottom up.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use crate::{assert_none, crates, files_ending_in, read};

/// From the crate's root, which is the empty one.
type Path = Vec<String>;
/// For each module, the path of everything in the crate that it names.
type Imports = BTreeMap<Path, Vec<Path>>;

/// Turns `a::{b, c::{d, e}}` into `a::b`, `a::c::d` and `a::c::e`.
fn expand(tree: &str) -> Vec<String> {
    let Some((before, rest)) = tree.rsplit_once('{') else {
        return tree.split(',').map(String::from).collect();
    };
    let (group, after) = rest.split_once('}').unwrap();
    let (before, prefix) = before.split_at(before.rfind([',', '{']).map_or(0, |at| at + 1));
    let paths: Vec<_> = group.split_terminator(',').map(|path| format!("{prefix}{path}")).collect();
    expand(&format!("{before}{}{after}", paths.join(",")))
}

/// Another crate's path comes out as one below `module`, and so counts for nothing.
fn absolute(module: &Path, path: &str) -> Path {
    let mut absolute = module.clone();
    for part in path.split("::") {
        match part {
            "crate" => absolute.clear(),
            "super" => drop(absolute.pop()),
            "self" => {}
            name => absolute.push(name.into()),
        }
    }
    absolute
}

fn paths_in(source: &str) -> Vec<String> {
    let code: Vec<_> = source.lines().map(|line| line.split("//").next().unwrap()).collect();
    let code = code.join(" ");
    let code = code.split("#[cfg(test)] mod tests {").next().unwrap();
    let trees = code
        .split(';')
        .filter_map(|statement| Some(format!(" {statement}").rsplit_once(" use ")?.1.to_owned()));
    // The word is in messages too.
    let trees = trees.filter(|tree| !tree.contains('"') && tree.contains("::"));
    let mut paths: Vec<_> = trees.flat_map(|tree| expand(&tree.replace(' ', ""))).collect();
    let words = code.split(|it: char| !it.is_alphanumeric() && !matches!(it, '_' | ':'));
    paths.extend(
        words.filter(|word| word.starts_with("crate::") || word.starts_with("super::")).map(String::from),
    );
    paths
}

fn imports_of(folder: &std::path::Path) -> Imports {
    let mut imports = Imports::new();
    for file in files_ending_in("rs").into_iter().filter(|file| !file.ends_with("tests.rs")) {
        let Ok(inner) = file.strip_prefix(folder.join("src")) else { continue };
        let mut module: Path = inner.with_extension("").iter().map(|it| it.display().to_string()).collect();
        module.retain(|part| part != "mod" && part != "lib" && part != "main");
        let paths = paths_in(&read(&file)).iter().map(|path| absolute(&module, path)).collect();
        imports.insert(module, paths);
    }
    imports
}

/// The module that defines what `path` names, which its parent may only pass on.
fn definer(imports: &Imports, path: &[String]) -> Path {
    let depth = (0..=path.len()).rfind(|&depth| imports.contains_key(&path[..depth])).unwrap();
    let is_passed_on = |other: &&Path| {
        other.last() == path.get(depth) && other.len() > depth + 1 && other.starts_with(&path[..depth])
    };
    let mut sources = imports[&path[..depth]].iter().filter(is_passed_on);
    let source = sources.find(|other| imports.contains_key(&other[..=depth]));
    source.map_or(path[..depth].to_vec(), |source| definer(imports, source))
}

/// The modules that lead back to themselves. A folder stands for all that it has, except among its own files.
fn in_circles(imports: &Imports) -> Vec<String> {
    let mut uses = BTreeMap::<Path, BTreeSet<Path>>::new();
    for (user, paths) in imports {
        for used in paths.iter().map(|path| definer(imports, path)) {
            if let Some(fork) = user.iter().zip(&used).position(|(a, b)| a != b) {
                uses.entry(user[..=fork].to_vec()).or_default().insert(used[..=fork].to_vec());
            }
        }
    }
    let reaches_itself = |module: &&Path| {
        let (mut reached, mut next) = (BTreeSet::new(), vec![*module]);
        while let Some(user) = next.pop() {
            next.extend(uses.get(user).into_iter().flatten().filter(|used| reached.insert(*used)));
        }
        reached.contains(module)
    };
    uses.keys().filter(reaches_itself).map(|module| module.join("::")).collect()
}

#[test]
fn no_modules_import_each_other_in_a_circle() {
    let circles_in = |(name, folder): (String, PathBuf)| {
        in_circles(&imports_of(&folder))
            .into_iter()
            .map(move |module| format!("{name}::{module} is in a circle"))
    };
    assert_none(&Vec::from_iter(crates().into_iter().flat_map(circles_in)));
}

#[test]
fn a_circle_is_found_through_folders_and_re_exports() {
    let sources = [
        (vec![], "pub use a::A;"),
        (vec!["a"], "use crate::{b::{inner::B, C}, c};"),
        (vec!["b"], "use self::inner::B;"),
        (vec!["b", "inner"], "fn f() { crate::A::new() }"),
        (vec!["c"], "use std::io;"),
    ];
    let parse = |(module, source): (Vec<&str>, &str)| {
        let module: Path = module.into_iter().map(String::from).collect();
        let paths = paths_in(source).iter().map(|path| absolute(&module, path)).collect();
        (module, paths)
    };
    assert_eq!(in_circles(&sources.into_iter().map(parse).collect()), ["a", "b"]);
}
